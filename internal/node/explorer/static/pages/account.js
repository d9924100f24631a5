import { fetchDocument, fetchResponse, ignoreProblems } from '../api.js';
import {
  PAGE_SIZE, renderBlockLink, renderCard, renderFileButton, renderMemberLink, renderNote, renderPager, renderRouteForm, renderTiles, renderTitle,
} from '../components.js';
import { createElement } from '../dom.js';
import { renderEntries } from '../entries.js';
import { formatNumber } from '../format.js';

const DAY_MS = 86_400_000;
const DOWNLOAD_TIMEOUT_MS = 600_000;
const FIRST_CURSOR = '0';

const ignoreMissingHistory = ignoreProblems('pruned', 'history_incomplete');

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

const renderDateInput = (label, name, value = '') => createElement('label', {}, label, createElement('input', { type: 'date', name, value }));

export async function renderAccount(parameters) {
  const [member, number = '0'] = (parameters.account ?? '').split('/');
  const isWildcard = number === '*';
  const { from, to } = parameters;
  const [account, times] = [`${member}/${number}`, convertDates(parameters)];
  const statementPath = isWildcard ? ['members', member, 'statement'] : ['accounts', member, number, 'statement'];
  const current = await fetchDocument(isWildcard ? ['members', member] : ['accounts', member, number]);
  const [page, opening, closing] = await Promise.all([
    fetchPage(account, times, parameters).catch(ignoreMissingHistory),
    ...[times.from, times.to].map((time) => (time ? fetchBalanceAt(statementPath, time).catch(ignoreMissingHistory) : undefined)),
  ]);
  const hasRangeEnded = Date.parse(current.block_time) >= Date.parse(times.to);
  const fileName = `${['statement', member, isWildcard ? 'all' : number, from, to].filter(Boolean).join('-')}.csv`;
  const fetchStatement = async () => (await fetchResponse(statementPath, { ...times, format: 'csv' }, { timeoutMs: DOWNLOAD_TIMEOUT_MS })).blob();
  return [
    renderTitle(isWildcard ? `All accounts of ${member}` : `Account ${account}`),
    renderTiles({
      Member: isWildcard && renderMemberLink(member),
      Balance: !isWildcard && formatNumber(current.balance),
      'At block': renderBlockLink(current.height),
      'Opening balance': opening,
      [hasRangeEnded ? 'Closing balance' : 'Closing balance so far']: closing,
    }),
    renderCard('Entries, in ledger order',
      renderRouteForm('account', { account },
        renderDateInput('First day (UTC)', 'from', from), renderDateInput('Last day (UTC)', 'to', to),
        createElement('button', {}, 'Show'), renderFileButton('Download CSV', fileName, fetchStatement)),
      page ? renderEntries(page.entries, account) : renderNote('This node has pruned that history, or is still fetching it.'),
      page ? renderEntryPager({ account, from, to }, page) : renderPager('account', { Latest: { account } })),
  ];
}
