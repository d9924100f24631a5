import { fetchDocument } from '../api.js';
import {
  PAGE_SIZE, renderAccountLink, renderBlockLink, renderCard, renderLink, renderNote, renderPager, renderStackedTable, renderTiles,
  renderTitle, renderUserText,
} from '../components.js';
import { formatNumber, formatTime } from '../format.js';

const LISTS = {
  holds: { kind: 'hold', title: 'Holds', note: 'Each amount is reserved until the payee answers, or until its deadline.' },
  queue: {
    kind: 'queued_transfer',
    title: 'Queue',
    note: 'These payments wait for funds. An account’s outgoing ones settle in the listed order: by priority, then by arrival.',
  },
};

/** Renders the links to the open payments of `account`, which may be "acme/*". */
export const renderOpenPaymentLinks = (account) => [renderLink('holds', { account }, 'Holds'), ' · ', renderLink('queue', { account }, 'Queue')];

const renderPayments = (payments, hasPriority) => renderStackedTable(payments, [
  ['Reference', ({ from, id }) => renderLink('transfer', { member: from.split('/')[0], id }, renderUserText(id)), 'text'],
  ['From', ({ from }) => renderAccountLink(from)],
  ['To', ({ to }) => renderAccountLink(to)],
  ['Amount', ({ amount }) => formatNumber(amount), 'number'],
  ...(hasPriority ? [['Priority', ({ priority = 0 }) => String(priority), 'number']] : []),
  ['Deadline', ({ deadline }) => formatTime(deadline)],
  ['Since block', ({ height }) => renderBlockLink(height)],
  ['Memo', ({ memo }) => memo && renderUserText(memo), 'text'],
], 'None.');

/** Renders `page`, a key of LISTS. Its parameters `outgoing` and `incoming` are the cursors of its two tables. */
async function renderOpenPayments(page, parameters) {
  const [member, number = '0'] = (parameters.account ?? '').split('/');
  const account = `${member}/${number}`;
  const { kind, title, note } = LISTS[page];
  const [outgoing, incoming] = await Promise.all(['outgoing', 'incoming'].map((direction) =>
    fetchDocument(['open-payments'], { account, kind, incoming: direction === 'incoming', cursor: parameters[direction], limit: PAGE_SIZE })));
  const renderList = (label, direction, list) => renderCard(label, renderPayments(list.payments, page === 'queue'), renderPager(page, {
    [`First ${direction}`]: parameters[direction] && { ...parameters, [direction]: undefined },
    [`More ${direction}`]: list.next_cursor && { ...parameters, [direction]: list.next_cursor },
  }));
  return [
    renderTitle(`${title} of ${account}`),
    renderTiles({ Entries: renderAccountLink(account), 'Open payments': renderOpenPaymentLinks(account), 'At block': renderBlockLink(outgoing.height) }),
    renderNote(note),
    renderList('Outgoing', 'outgoing', outgoing),
    renderList('Incoming', 'incoming', incoming),
  ];
}

export const renderHolds = (parameters) => renderOpenPayments('holds', parameters);

export const renderQueue = (parameters) => renderOpenPayments('queue', parameters);
