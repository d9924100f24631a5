// Ledger entries, as the pages of blocks and accounts list them.
import { renderAccountLink, renderBadge, renderBlockLink, renderLink, renderTable, renderUserText } from './components.js';
import { createElement } from './dom.js';
import { formatNumber } from './format.js';

function renderReference({ id, from, kind, validator }) {
  if (id) return renderLink('transfer', { member: from.split('/')[0], id }, renderUserText(id));
  return renderLink(kind === 'penalty' ? 'penalty' : 'validator', { index: validator }, `Validator #${validator}`);
}

function renderAmount({ from, to, amount }, account) {
  if (!account || from === to) return formatNumber(amount);
  return to === account ? createElement('span', { class: 'credit' }, `+${formatNumber(amount)}`) : `−${formatNumber(amount)}`;
}

/** Renders `entries`. If `account` is given, amounts are signed as its credits and debits. */
export const renderEntries = (entries, account) => createElement('div', { class: 'entries' }, renderTable(entries, [
  ['Block', (entry) => renderBlockLink(entry.height)],
  ['Kind', (entry) => renderBadge(entry.kind)],
  ['From', (entry) => renderAccountLink(entry.from)],
  ['To', (entry) => renderAccountLink(entry.to)],
  ['Amount', (entry) => renderAmount(entry, account), 'number'],
  ['Reference', renderReference, 'text'],
  ['Memo', (entry) => entry.memo && renderUserText(entry.memo), 'text'],
], 'No entries.'));
