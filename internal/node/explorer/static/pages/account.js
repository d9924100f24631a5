import { fetchDocument, fetchResponse, ignoreProblems } from '../api.js';
import {
  PAGE_SIZE, renderBlockLink, renderCard, renderFileButton, renderMemberLink, renderNote, renderNotice, renderPager,
  renderRouteForm, renderTiles, renderTitle,
} from '../components.js';
import { createElement } from '../dom.js';
import { renderEntries } from '../entries.js';
import { formatNumber } from '../format.js';
import { renderOpenPaymentLinks } from './open-payments.js';

const DAY_MS = 86_400_000;
const DOWNLOAD_TIMEOUT_MS = 600_000;
const MAX_CLOSING_ROW_BYTES = 1024;
const CLOSING_ROW_PATTERN = /^(?:[^,"]*,){3}closing/;
const FIRST_CURSOR = '0';
// The day after it must have a year of four digits too.
const MAX_DATE = '9999-12-30';

const ignoreMissingHistory = ignoreProblems('pruned', 'history_incomplete');

const isValidDate = (text) =>
  /^\d{4}-/.test(text) && text <= MAX_DATE && new Date(text).toJSON()?.slice(0, 10) === text;

/** Returns why the optional dates `from` and `to` are no range, or undefined. */
function checkDates({ from, to }) {
  const invalid = [from, to].find((date) => date && !isValidDate(date));
  if (invalid) return `"${invalid}" is not a date of the form YYYY-MM-DD.`;
  return from && to && from > to ? `The first day, ${from}, is after the last day, ${to}.` : undefined;
}

/** Converts the inclusive UTC dates `from` and `to` to the API's half-open range. */
const convertDates = ({ from, to }) => ({
  from: from && new Date(from).toISOString(),
  to: to && new Date(Date.parse(to) + DAY_MS).toISOString(),
});

/** Returns the balance at `time`, which is the opening balance of an empty statement. */
async function fetchBalanceAt(statementPath, time) {
  const events = await (await fetchResponse(statementPath, { from: time, to: time })).text();
  return formatNumber(JSON.parse(events.match(/^data: (.*)$/m)[1]).opening_balance);
}

/** Returns the entries after `cursor`, or else the last ones before `before`, in ledger order. */
async function fetchPage(account, times, { cursor, before }) {
  const query = { account, ...times, limit: PAGE_SIZE };
  if (cursor) {
    const list = await fetchDocument(['entries'], { ...query, cursor });
    return { entries: list.entries, hasOlder: cursor !== FIRST_CURSOR, hasNewer: Boolean(list.next_cursor) };
  }
  const list = await fetchDocument(['entries'], { ...query, cursor: before, order: 'descending' });
  return { entries: list.entries.reverse(), hasOlder: Boolean(list.next_cursor), hasNewer: Boolean(before) };
}

const renderEntryPager = (selection, { entries, hasOlder, hasNewer }) => renderPager('account', {
  Oldest: hasOlder && { ...selection, cursor: FIRST_CURSOR },
  Older: hasOlder && { ...selection, before: entries[0]?.cursor },
  Newer: hasNewer && { ...selection, cursor: entries.at(-1)?.cursor ?? FIRST_CURSOR },
  Latest: hasNewer && selection,
});

const renderDateInput = (label, name, value = '') =>
  createElement('label', {}, label, createElement('input', { type: 'date', name, value, max: MAX_DATE }));

/** Returns the selected page of entries, and the balances at both ends of the date range. */
function fetchRange(account, statementPath, parameters) {
  const times = convertDates(parameters);
  return Promise.all([
    fetchPage(account, times, parameters),
    ...[times.from, times.to].map((time) => (time ? fetchBalanceAt(statementPath, time) : undefined)),
  ].map((request) => request?.catch(ignoreMissingHistory)));
}

/** Returns the CSV statement for the dates that `form` shows, which need not have been submitted. */
async function fetchStatement(account, statementPath, form) {
  const dates = Object.fromEntries(new FormData(form));
  const dateError = checkDates(dates);
  if (dateError) throw new Error(dateError);
  const query = { ...convertDates(dates), format: 'csv' };
  const content = await (await fetchResponse(statementPath, query, { timeoutMs: DOWNLOAD_TIMEOUT_MS })).blob();
  // A proxy can turn an aborted response into a complete one.
  const lastRow = (await content.slice(-MAX_CLOSING_ROW_BYTES).text()).match(/\n([^\n]*)\n$/)?.[1];
  if (!CLOSING_ROW_PATTERN.test(lastRow)) throw new Error('The statement has no closing balance, so it is truncated.');
  const nameParts = ['statement', ...account.replace('*', 'all').split('/'), dates.from, dates.to];
  return new File([content], `${nameParts.filter(Boolean).join('-')}.csv`, { type: content.type });
}

function renderEntryPage(selection, page) {
  const { account } = selection;
  if (page) return [renderEntries(page.entries, account), renderEntryPager(selection, page)];
  return [
    renderNote('This node has pruned that history, or is still fetching it.'),
    renderPager('account', { Latest: { account } }),
  ];
}

export async function renderAccount(parameters) {
  const [member, number = '0'] = (parameters.account ?? '').split('/');
  const isWildcard = number === '*';
  const { from, to } = parameters;
  const [account, dateError] = [`${member}/${number}`, checkDates(parameters)];
  const ownerPath = isWildcard ? ['members', member] : ['accounts', member, number];
  const statementPath = [...ownerPath, 'statement'];
  const current = await fetchDocument(ownerPath);
  const [page, opening, closing] = dateError ? [] : await fetchRange(account, statementPath, parameters);
  const hasReserved = current.available !== undefined && current.available !== current.balance;
  const hasRangeStarted = Date.parse(current.block_time) >= Date.parse(from);
  const hasRangeEnded = Date.parse(current.block_time) >= Date.parse(to) + DAY_MS;
  return [
    renderTitle(isWildcard ? `All accounts of ${member}` : `Account ${account}`),
    renderTiles({
      Member: isWildcard && renderMemberLink(member),
      Balance: !isWildcard && formatNumber(current.balance),
      Reserved: hasReserved && formatNumber(current.reserved),
      Available: hasReserved && formatNumber(current.available),
      'Open payments': member !== 'deposit' && renderOpenPaymentLinks(account),
      'At block': renderBlockLink(current.height),
      [hasRangeStarted ? 'Opening balance' : 'Opening balance so far']: opening,
      [hasRangeEnded ? 'Closing balance' : 'Closing balance so far']: closing,
    }),
    renderCard('Entries, in ledger order',
      renderRouteForm('account', { account },
        renderDateInput('First day (UTC)', 'from', from), renderDateInput('Last day (UTC)', 'to', to),
        createElement('button', {}, 'Show'),
        renderFileButton('Download CSV', (form) => fetchStatement(account, statementPath, form))),
      dateError ? renderNotice('error', 'Invalid dates', dateError) : renderEntryPage({ account, from, to }, page)),
  ];
}
