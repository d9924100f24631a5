// Ledger entries, as the pages of blocks and accounts list them.
import { renderAccountLink, renderBadge, renderBlockLink, renderLink, renderStackedTable, renderUserText } from './components.js';
import { createElement } from './dom.js';
import { formatNumber, formatTime } from './format.js';

function renderReference({ id, from, kind, validator }) {
  const [member] = from.split('/');
  // A key replacement moves a deposit, so neither account names the member that signed it.
  if (id) return renderLink('transfer', member === 'deposit' ? { validator, id } : { member, id }, renderUserText(id));
  return renderLink(kind === 'penalty' ? 'penalty' : 'validator', { index: validator }, `Validator #${validator}`);
}

const isSelected = (account, selector) => account === selector || `${account.split('/')[0]}/*` === selector;

function renderAmount({ from, to, amount }, selector) {
  const isCredit = isSelected(to, selector);
  if (isCredit === isSelected(from, selector)) return formatNumber(amount);
  return isCredit ? createElement('span', { class: 'credit' }, `+${formatNumber(amount)}`) : `−${formatNumber(amount)}`;
}

const BLOCK_COLUMNS = [['Time', (entry) => formatTime(entry.block_time)], ['Block', (entry) => renderBlockLink(entry.height)]];

/** Renders the `entries` of one block, or of `selector` ("acme/17" or "acme/*") with their blocks and signed amounts. */
export const renderEntries = (entries, selector) => renderStackedTable(entries, [
  ...(selector ? BLOCK_COLUMNS : []),
  ['Kind', (entry) => [renderBadge(entry.grouped ? 'offset' : entry.kind), entry.disputed && renderBadge('disputed')]],
  ['From', (entry) => renderAccountLink(entry.from)],
  ['To', (entry) => renderAccountLink(entry.to)],
  ['Amount', (entry) => renderAmount(entry, selector), 'number'],
  ['Reference', renderReference, 'text'],
  ['Memo', (entry) => entry.memo && renderUserText(entry.memo), 'text'],
], 'No entries.');
