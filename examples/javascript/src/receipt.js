// Receipts of transfers.
import { computeSha256, encodeBytes32, encodeText8, encodeU8, requireCondition, requireKnownKeys } from './encoding.js';
import { parseTime } from './genesis.js';
import { verifyFinality } from './steps.js';
import { encodeId, encodeTransfer, KIND_SECONDARY_ID, KIND_TRANSFER } from './transaction.js';

const CODE_SECONDARY_ID_USED = 25;
const LEAF_KEY_FLAG = 0x80;
const RECEIPT_KEYS = [
  'type', 'member', 'id', 'secondary_id', 'key', 'from', 'to', 'amount', 'memo', 'status', 'reason',
  'height', 'block_time', 'index', 'path', 'finality', 'eras', 'steps',
];
const TRANSFER_REJECTION_CODES = new Map([
  ['insufficient_funds', 2], ['unknown_account', 3], ['atomic_failure', 4], ['member_suspended', 15], ['key_limit_exceeded', 16],
  ['duplicate_payment', 23],
]);

function getOutcomeCode({ status, reason, secondary_id: secondaryId }) {
  if (status === 'settled' && reason === undefined) return secondaryId === undefined ? 0 : CODE_SECONDARY_ID_USED;
  const isRejection = secondaryId === undefined && status === 'rejected' && TRANSFER_REJECTION_CODES.has(reason);
  requireCondition(isRejection, `${JSON.stringify({ status, reason })} is not an outcome of a transfer`);
  return TRANSFER_REJECTION_CODES.get(reason);
}

function verifyInclusion(header, leaf, { index, path }) {
  const count = header.outcome_count;
  requireCondition(Number.isInteger(index) && index >= 0 && index < count, `index is not below outcome_count ${count}`);
  const depth = 32 - Math.clz32(count - 1);
  requireCondition((path ?? []).length === depth, `path does not have ${depth} elements`);
  const root = (path ?? []).map(encodeBytes32).reduce(
    (node, sibling, level) => ((index >>> level) & 1 ? computeSha256(sibling, node) : computeSha256(node, sibling)),
    leaf,
  );
  requireCondition(root.toString('hex') === header.outcome_root, `the outcome is not in block ${header.height}`);
}

/**
 * Throws unless `receipt` proves its outcome, which may be a rejection. If `expectedTransfer` is given,
 * the receipt must also be for that transfer.
 */
export function verifyReceipt(network, receipt, expectedTransfer = receipt) {
  requireCondition(receipt.type === 'receipt' && !receipt.operation, 'the document is not the receipt of a transfer');
  requireKnownKeys(receipt, RECEIPT_KEYS);
  const item = encodeTransfer(network, receipt.member, receipt);
  requireCondition(item.equals(encodeTransfer(network, receipt.member, expectedTransfer)), 'the receipt is for another transfer');
  // A receipt from a block of protocol version 1 has no key.
  const key = receipt.key === undefined ? [] : [encodeBytes32(receipt.key)];
  const secondaryId = receipt.secondary_id === undefined ? [] : [encodeId(receipt.secondary_id)];
  const itemType = (secondaryId.length > 0 ? KIND_SECONDARY_ID : KIND_TRANSFER) | (key.length > 0 ? LEAF_KEY_FLAG : 0);
  const leaf = computeSha256(
    encodeU8(itemType), encodeU8(getOutcomeCode(receipt)), ...key, encodeText8(receipt.member), ...secondaryId, item,
  );

  const header = verifyFinality(network, receipt);
  const blockTime = parseTime(network.genesis.time) + header.slot * network.genesis.slot_milliseconds;
  requireCondition(receipt.height === header.height, `height is not the proven height ${header.height}`);
  requireCondition(parseTime(receipt.block_time) === blockTime, `block_time is not the time of slot ${header.slot}`);
  verifyInclusion(header, leaf, receipt);
}
