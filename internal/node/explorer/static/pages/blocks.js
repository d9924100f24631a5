import { fetchDocument, ignoreProblems } from '../api.js';
import {
  PAGE_SIZE, renderAccountLink, renderBadge, renderBlockLink, renderCard, renderCode, renderFields, renderLink, renderMemberLink,
  renderNote, renderPager, renderStackedTable, renderTable, renderTiles, renderTitle, renderUserText,
} from '../components.js';
import { listSigners } from '../conflict.js';
import { renderEntries } from '../entries.js';
import { abbreviateHash, formatName, formatNumber, formatTime } from '../format.js';
import { getItemKind, isPaymentReceipt } from './transfer.js';

const formatCount = (block, name) => (block.counts ? formatNumber(block.counts[name]) : '–');

export const renderBlockTable = (blocks, ...extraColumns) => renderTable(blocks, [
  ['Height', (block) => [renderBlockLink(block.height), block.disputed && [' ', renderBadge('disputed')]], 'wrapping'],
  ['Time', (block) => formatTime(block.block_time), 'wrapping'],
  ['Settled', (block) => formatCount(block, 'settled_count'), 'number'],
  ['Rejected', (block) => formatCount(block, 'rejected_count'), 'number wide-only'],
  ...extraColumns,
], 'No blocks.');

export async function renderBlocks({ cursor }) {
  const { blocks, next_cursor: nextCursor } = await fetchDocument(['blocks'], { cursor, limit: PAGE_SIZE });
  return [
    renderTitle('Finalized blocks'),
    renderCard('',
      renderBlockTable(blocks,
        ['Penalties', (block) => formatCount(block, 'penalty_count'), 'number wide-only'],
        ['Bytes', (block) => formatCount(block, 'transaction_bytes'), 'number wide-only'],
        ['Era', (block) => block.era, 'number wide-only'],
        ['Hash', (block) => renderCode(abbreviateHash(block.hash)), 'number wide-only']),
      renderPager('blocks', { Latest: cursor && {}, Older: nextCursor && { cursor: nextCursor } })),
  ];
}

function renderHeader({ height, header, hash, era, block_time: time, finality }) {
  const previous = height > 0 && { height: height - 1 };
  return renderCard('', renderFields({
    Time: formatTime(time),
    Slot: formatNumber(header.slot),
    Era: header.ends_era ? `${era}, which this block ends` : era,
    View: header.view,
    'Finalizing votes': finality && formatNumber(listSigners(finality.certificates.at(-1)).length),
    Hash: renderCode(hash),
    Parent: previous && renderLink('block', previous, renderCode(header.parent_hash)),
    'Outcome root': renderCode(header.outcome_root),
  }), renderPager('block', { 'Previous block': previous, 'Next block': { height: height + 1 } }));
}

const renderRejections = (rejections) => renderStackedTable(rejections, [
  ['Reference', ({ member, id }) => renderLink('transfer', { member, id }, renderUserText(id)), 'text'],
  ['From', ({ from, member }) => (from ? renderAccountLink(from) : renderMemberLink(member))],
  ['To', ({ to }) => to && renderAccountLink(to)],
  ['Amount', (receipt) => (isPaymentReceipt(receipt) ? formatNumber(receipt.amount) : formatName(getItemKind(receipt))), 'number'],
  ['Reason', ({ reason, status }) => formatName(reason ?? status)],
], 'No rejected transfers.');

export async function renderBlock(parameters) {
  const { height, cursor, rejection } = parameters;
  const [block, list, rejected] = await Promise.all([
    fetchDocument(['blocks', height]),
    fetchDocument(['blocks', height, 'entries'], { cursor, limit: PAGE_SIZE }).catch(ignoreProblems('pruned')),
    fetchDocument(['blocks', height, 'rejections'], { cursor: rejection, limit: PAGE_SIZE }).catch(ignoreProblems('pruned')),
  ]);
  return [
    renderTitle(`Block ${formatNumber(block.height)}`),
    renderTiles({
      Transactions: formatCount(block, 'transaction_count'),
      Settled: formatCount(block, 'settled_count'),
      Rejected: formatCount(block, 'rejected_count'),
      Opened: block.counts?.opened_count > 0 && formatCount(block, 'opened_count'),
      Closed: block.counts?.closed_count > 0 && formatCount(block, 'closed_count'),
      Penalties: formatCount(block, 'penalty_count'),
    }),
    renderHeader(block),
    rejected?.rejections.length > 0 && renderCard('Rejected', renderRejections(rejected.rejections), renderPager('block', {
      'First rejected': rejection && { height, cursor },
      'More rejected': rejected.next_cursor && { ...parameters, rejection: rejected.next_cursor },
    })),
    renderCard('Entries',
      list ? renderEntries(list.entries) : renderNote('This node has pruned the entries of this block.'),
      renderPager('block', { 'First entries': cursor && { height }, 'More entries': list?.next_cursor && { height, cursor: list.next_cursor } })),
  ];
}
