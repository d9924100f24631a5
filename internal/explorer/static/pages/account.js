import { fetchDocument, ignoreProblems } from '../api.js';
import { PAGE_SIZE, renderBlockLink, renderCard, renderPager, renderTiles, renderTitle } from '../components.js';
import { renderEntries } from '../entries.js';
import { formatNumber } from '../format.js';

const fetchEntries = (account, cursor, limit) =>
  fetchDocument(['entries'], { account, cursor, limit }).catch(ignoreProblems('pruned', 'history_incomplete'));

/** Counts the entries above `cursorHeight` through `lastHeight`, up to PAGE_SIZE + 1. Unavailable history counts as Infinity. */
async function countEntries(account, cursorHeight, lastHeight) {
  const list = await fetchEntries(account, cursorHeight, PAGE_SIZE + 1);
  return list ? list.entries.filter((entry) => entry.height <= lastHeight).length : Infinity;
}

/** Returns the cursor of the last page of entries through `lastHeight`. The API pages only forward, so this bisects the heights. */
async function findLastPageCursor(account, lastHeight) {
  let low = { height: 0, entryCount: await countEntries(account, 0, lastHeight) };
  let high = { height: lastHeight, entryCount: 0 };
  if (low.entryCount <= PAGE_SIZE) return 0;
  while (high.height - low.height > 1) {
    const height = Math.floor((low.height + high.height) / 2);
    const middle = { height, entryCount: await countEntries(account, height, lastHeight) };
    if (middle.entryCount > PAGE_SIZE) low = middle;
    else high = middle;
  }
  // With no entry above high, the last ones are in a block that exceeds a page or is unavailable.
  return high.entryCount > 0 ? high.height : low.height;
}

export async function renderAccount(parameters) {
  const [member, number = 0] = (parameters.account ?? '').split('/');
  const { account, balance, height } = await fetchDocument(['accounts', member, number]);
  const cursor = String(parameters.cursor ?? await findLastPageCursor(account, Math.min(parameters.through ?? height, height)));
  const list = await fetchEntries(account, cursor, PAGE_SIZE);
  const hasOlder = list && cursor !== '0';
  return [
    renderTitle(`Account ${account}`),
    renderTiles({ Balance: formatNumber(balance), 'At block': renderBlockLink(height) }),
    renderCard('Entries, in ledger order',
      list ? renderEntries(list.entries, account) : 'This node has pruned that history, or is still fetching it.',
      renderPager('account', {
        Oldest: hasOlder && { account, cursor: 0 },
        Older: hasOlder && { account, through: parseInt(cursor, 10) },
        Newer: list?.next_cursor && { account, cursor: list.next_cursor },
        Latest: list?.next_cursor && (parameters.cursor ?? parameters.through) && { account },
      })),
  ];
}
