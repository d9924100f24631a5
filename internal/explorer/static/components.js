// The elements that pages share.
import { encodeQuery } from './api.js';
import { createElement } from './dom.js';
import { formatName, formatNumber, formatPercent } from './format.js';

export const PAGE_SIZE = 50;

const SEVERITY_BY_STATUS = {
  active: 'success', settled: 'success',
  pending: 'warning', unbonding: 'warning', recovering: 'warning', expired: 'warning',
  slashed: 'error', rejected: 'error', halted: 'error', penalty: 'error', unreachable: 'error',
};

export const buildRoute = (page, parameters) => `#/${page}${encodeQuery(parameters)}`;

export const renderLink = (page, parameters, content) => createElement('a', { href: buildRoute(page, parameters) }, content);

export const renderBlockLink = (height) => renderLink('block', { height }, formatNumber(height));

export const renderAccountLink = (account) => renderLink('account', { account }, account);

export const renderMemberLink = (name) => renderLink('member', { name }, name);

export const renderValidatorLink = (index) => renderLink('validator', { index }, `#${index}`);

export const renderValidatorLinks = (indexes) => indexes.map((index) => [renderValidatorLink(index), ' ']);

export const renderCode = (text) => createElement('code', {}, text);

/** Isolates a memo or an ID, so that its direction controls cannot reorder the text around it. */
export const renderUserText = (text) => createElement('bdi', {}, text);

export const renderNote = (...content) => createElement('p', { class: 'note' }, content);

export const renderBadge = (status) => createElement('span', { class: `badge ${SEVERITY_BY_STATUS[status] ?? ''}` }, formatName(status));

export const renderTitle = (...content) => createElement('h1', {}, content);

export const renderNotice = (severity, title, ...content) =>
  createElement('p', { class: `notice ${severity}` }, createElement('strong', {}, title), content);

export const renderCard = (title, ...content) => createElement('section', { class: 'card' }, title && createElement('h2', {}, title), content);

export const renderColumns = (...columns) => createElement('div', { class: 'columns' }, columns);

export const renderMeter = (ratio, severity = '', maxRatio = 1) =>
  createElement('label', { class: `meter ${severity}` }, createElement('progress', { value: ratio, max: maxRatio }), formatPercent(ratio));

function renderDefinitions(className, values) {
  const entries = Object.entries(values).filter(([, value]) => value !== undefined && value !== false);
  return createElement('dl', { class: className }, entries.map(([label, value]) =>
    createElement('div', {}, createElement('dt', {}, label), createElement('dd', {}, value))));
}

/** Renders labelled values as rows, without those that are undefined or false. */
export const renderFields = (values) => renderDefinitions('fields', values);

/** Renders labelled values as headline figures. */
export const renderTiles = (values) => renderDefinitions('tiles', values);

/** Renders `rows`. A column is [label, renderCell, className]; class "wide-only" hides it on phones. */
export function renderTable(rows, columns, emptyText) {
  if (rows.length === 0) return renderNote(emptyText);
  const renderRow = (row) => createElement('tr', {}, columns.map(([label, renderCell, className = '']) =>
    createElement('td', { class: className, 'data-label': label }, renderCell(row))));
  return createElement('div', { class: 'table-container' }, createElement('table', {},
    createElement('thead', {}, createElement('tr', {}, columns.map(([label, , className = '']) => createElement('th', { class: className }, label)))),
    createElement('tbody', {}, rows.map(renderRow))));
}

/** Renders a link to `page` for each label of `targets` that has parameters. */
export function renderPager(page, targets, summary) {
  const links = Object.entries(targets).filter(([, parameters]) => parameters).map(([label, parameters]) => renderLink(page, parameters, label));
  return links.length > 0 && createElement('nav', { class: 'pager', 'aria-label': 'Pages' }, createElement('span', {}, summary), links);
}

/** Returns the range [start, end) of `totalCount` rows that `parameters.page` selects, and its pager. */
export function selectPage(page, parameters, totalCount) {
  const pageCount = Math.ceil(totalCount / PAGE_SIZE);
  const pageNumber = Math.max(1, Math.min(parseInt(parameters.page, 10) || 1, pageCount));
  const start = (pageNumber - 1) * PAGE_SIZE;
  const end = Math.min(start + PAGE_SIZE, totalCount);
  const pager = renderPager(page, {
    Previous: pageNumber > 1 && { ...parameters, page: pageNumber - 1 },
    Next: pageNumber < pageCount && { ...parameters, page: pageNumber + 1 },
  }, `${formatNumber(start + 1)}–${formatNumber(end)} of ${formatNumber(totalCount)}`);
  return { start, end, pager };
}

/** Returns a submit listener that passes the form's values to `handleValues`. */
export const createSubmitListener = (handleValues) => (event) => {
  event.preventDefault();
  handleValues(Object.fromEntries(new FormData(event.currentTarget)));
};

/** Renders a form that opens `page` with the parameter `filter` and those of `controls`. */
export function renderFilterForm(page, filter, placeholder, ...controls) {
  const submit = createSubmitListener((values) => location.assign(buildRoute(page, values)));
  return createElement('form', { class: 'filter', submit },
    createElement('input', { name: 'filter', type: 'search', value: filter, placeholder, 'aria-label': placeholder }),
    controls, createElement('button', {}, 'Filter'));
}

export function renderDownloadButton(label, fileName, content) {
  function downloadFile() {
    const url = URL.createObjectURL(new Blob([JSON.stringify(content, null, 2), '\n'], { type: 'application/json' }));
    createElement('a', { href: url, download: fileName }).click();
    URL.revokeObjectURL(url);
  }
  return createElement('button', { class: 'primary download', click: downloadFile }, label);
}
