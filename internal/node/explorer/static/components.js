// The elements that pages share.
import { encodeQuery } from './api.js';
import { createElement } from './dom.js';
import { formatName, formatNumber, formatPercent } from './format.js';

export const PAGE_SIZE = 50;

const SEVERITY_BY_STATUS = {
  active: 'success', settled: 'success', enacted: 'success', open: 'warning', delayed: 'warning', suspended: 'error', failed: 'error',
  pending: 'warning', unbonding: 'warning', recovering: 'warning', expired: 'warning', not_voting: 'warning',
  objected: 'warning', overruled: 'warning', reserved: 'warning', queued: 'warning', canceled: 'error', timed_out: 'error',
  slashed: 'error', rejected: 'error', halted: 'error', penalty: 'error', unreachable: 'error', disputed: 'error',
};

export const buildRoute = (page, parameters) => `#/${page}${encodeQuery(parameters)}`;

export const renderLink = (page, parameters, content, attributes) => createElement('a', { href: buildRoute(page, parameters), ...attributes }, content);

export const renderBlockLink = (height) => renderLink('block', { height }, formatNumber(height));

export const renderAccountLink = (account) => renderLink('account', { account }, account, { class: 'name' });

export const renderMemberLink = (name) => renderLink('member', { name }, name, { class: 'name' });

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

export const renderCard = (title, ...content) =>
  createElement('section', { class: 'card', 'data-key': title }, title && createElement('h2', {}, title), content);

export const renderColumns = (...columns) => createElement('div', { class: 'columns' }, columns);

export const renderMeter = (ratio, severity = '', maxRatio = 1) =>
  createElement('label', { class: `meter ${severity}` }, createElement('progress', { value: ratio, max: maxRatio }), formatPercent(ratio));

function renderDefinitions(className, values) {
  const entries = Object.entries(values).filter(([, value]) => value !== undefined && value !== false);
  return createElement('dl', { class: className }, entries.map(([label, value]) =>
    createElement('div', { 'data-key': label }, createElement('dt', {}, label), createElement('dd', {}, value))));
}

/** Renders labelled values as rows, without those that are undefined or false. */
export const renderFields = (values) => renderDefinitions('fields', values);

/** Renders labelled values as headline figures. */
export const renderTiles = (values) => renderDefinitions('tiles', values);

/**
 * Renders `rows`. A column is [label, renderCell, className]; class "wide-only" hides it on phones.
 * A row's cursor, or else its first cell, identifies it across updates.
 */
export function renderTable(rows, columns, emptyText) {
  if (rows.length === 0) return renderNote(emptyText);
  function renderRow(row) {
    const cells = columns.map(([label, renderCell, className = '']) => createElement('td', { class: className, 'data-label': label }, renderCell(row)));
    return createElement('tr', { 'data-key': row.cursor ?? cells[0].textContent }, cells);
  }
  return createElement('div', { class: 'table-container' }, createElement('table', {},
    createElement('thead', {}, createElement('tr', {}, columns.map(([label, , className = '']) => createElement('th', { class: className }, label)))),
    createElement('tbody', {}, rows.map(renderRow))));
}

/** Renders a table whose rows become labelled blocks on phones, so that no column is hidden. */
export const renderStackedTable = (rows, columns, emptyText) => createElement('div', { class: 'stacked' }, renderTable(rows, columns, emptyText));

/** Renders a link to `page` for each label of `targets` that has parameters. */
export function renderPager(page, targets, summary) {
  const links = Object.entries(targets).filter(([, parameters]) => parameters)
    .map(([label, parameters]) => renderLink(page, parameters, label, { 'data-key': label }));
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

/** Renders a form that opens `page` with `parameters` and the values of `controls`. */
export function renderRouteForm(page, parameters, ...controls) {
  const submit = createSubmitListener((values) => location.assign(buildRoute(page, { ...parameters, ...values })));
  return createElement('form', { class: 'filter', submit }, controls);
}

export const renderFilterControls = (filter, placeholder, ...controls) => [
  createElement('input', { name: 'filter', type: 'search', value: filter, placeholder, 'aria-label': placeholder }),
  controls, createElement('button', {}, 'Filter'),
];

/** Renders a form that opens `page` with the parameter `filter` and those of `controls`. */
export const renderFilterForm = (page, filter, placeholder, ...controls) =>
  renderRouteForm(page, {}, renderFilterControls(filter, placeholder, ...controls));

/** Renders a button that saves the File that `loadFile`, given the button's form, resolves to. */
export function renderFileButton(label, loadFile) {
  async function downloadFile({ currentTarget: { form } }) {
    if (form && !form.reportValidity()) return;
    document.body.classList.add('downloading');
    try {
      const file = await loadFile(form);
      const url = URL.createObjectURL(file);
      createElement('a', { href: url, download: file.name }).click();
      URL.revokeObjectURL(url);
    } catch (error) {
      alert(`The download failed: ${error.message}`);
    }
    document.body.classList.remove('downloading');
  }
  return createElement('button', { class: 'primary download', type: 'button', click: downloadFile }, label);
}

export const renderDownloadButton = (label, fileName, content) =>
  renderFileButton(label, () =>
    new File([JSON.stringify(content, null, 2), '\n'], fileName, { type: 'application/json' }));
