// Receipts of transfers, holds, queued payments, resolutions and messages.
import {
  computeSha256, encodeBytes32, encodeText8, encodeU32, encodeU64, encodeU8, requireCondition, requireKnownKeys,
} from './encoding.js';
import { parseTime } from './genesis.js';
import { verifyFinality } from './steps.js';
import { encodeId, encodeReasonCode, encodeTerms, encodeTransfer, getKind, isSameItem, KIND_SECONDARY_ID } from './transaction.js';

const LEAF_KEY_FLAG = 0x80;
const LEAF_TYPE_LATER_OUTCOME = 140;
const RECEIPT_KEYS = [
  'type', 'member', 'id', 'secondary_id', 'key', 'from', 'to', 'amount', 'memo', 'kind', 'deadline', 'priority', 'reason_code',
  'first_height', 'first_index', 'status', 'reason', 'height', 'block_time', 'index', 'path', 'finality', 'eras', 'steps',
];
const STATUS_CODES = new Map([['settled', 0], ['reserved', 32], ['queued', 33], ['canceled', 35], ['timed_out', 36]]);
const SECONDARY_ID_CODES = new Map([['settled', 25], ['reserved', 39], ['queued', 40]]);
const REJECTION_CODES = new Map([
  ['insufficient_funds', 2], ['unknown_account', 3], ['atomic_failure', 4], ['limit_exceeded', 13], ['member_suspended', 15],
  ['key_limit_exceeded', 16], ['duplicate_payment', 23], ['rejected_by_payee', 34], ['unknown_payment', 37], ['not_authorized', 38],
]);

function getOutcomeCode({ status, reason, secondary_id: secondaryId }) {
  let code;
  if (reason === undefined) code = (secondaryId === undefined ? STATUS_CODES : SECONDARY_ID_CODES).get(status);
  else if (secondaryId === undefined && status === 'rejected') code = REJECTION_CODES.get(reason);
  requireCondition(code !== undefined, `${JSON.stringify({ status, reason })} is not an outcome of a transfer`);
  return code;
}

function hashItemLeaf(network, receipt) {
  const { code: kindCode } = getKind(receipt);
  const hasSecondaryId = receipt.secondary_id !== undefined;
  // A receipt from a block of protocol version 1 has no key.
  const key = receipt.key === undefined ? [] : [encodeBytes32(receipt.key)];
  const itemType = (hasSecondaryId ? KIND_SECONDARY_ID : kindCode) | (key.length > 0 ? LEAF_KEY_FLAG : 0);
  return computeSha256(
    encodeU8(itemType), encodeU8(getOutcomeCode(receipt)), ...key, encodeText8(receipt.member),
    ...(hasSecondaryId ? [encodeId(receipt.secondary_id)] : []), encodeTransfer(network, receipt.member, receipt),
    ...(hasSecondaryId && receipt.kind !== undefined ? [encodeU8(kindCode)] : []), encodeTerms(receipt),
  );
}

/** The leaf of a final outcome has the hash of the leaf with which its payment has opened. */
function hashLeaf(network, receipt) {
  const { first_height: firstHeight, first_index: firstIndex, reason_code: reasonCode } = receipt;
  if (firstHeight === undefined && firstIndex === undefined) return hashItemLeaf(network, receipt);
  const { openStatus } = getKind(receipt);
  requireCondition(openStatus && receipt.secondary_id === undefined, 'only a hold or a queued payment has a first_height');
  return computeSha256(
    encodeU8(LEAF_TYPE_LATER_OUTCOME), encodeU8(getOutcomeCode(receipt)),
    reasonCode === undefined ? encodeU32(0) : encodeReasonCode(reasonCode), encodeU64(firstHeight), encodeU32(firstIndex ?? 0),
    hashItemLeaf(network, { ...receipt, status: openStatus, reason: undefined, reason_code: undefined }),
  );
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

/** Reports whether a valid receipt proves that its amount has moved. */
export const isPaid = (receipt) => receipt.status === 'settled' && getKind(receipt).isPayment === true;

/**
 * Throws unless `receipt` proves its outcome, which need not be a payment: see isPaid. If `expectedTransfer` is given,
 * the receipt must also be for that transfer.
 */
export function verifyReceipt(network, receipt, expectedTransfer = receipt) {
  requireCondition(receipt.type === 'receipt' && !receipt.operation, 'the document is not the receipt of a transfer');
  requireKnownKeys(receipt, RECEIPT_KEYS);
  requireCondition(isSameItem(network, receipt.member, receipt, expectedTransfer), 'the receipt is for another transfer');
  const leaf = hashLeaf(network, receipt);

  const header = verifyFinality(network, receipt);
  const blockTime = parseTime(network.genesis.time) + header.slot * network.genesis.slot_milliseconds;
  requireCondition(receipt.height === header.height, `height is not the proven height ${header.height}`);
  requireCondition(parseTime(receipt.block_time) === blockTime, `block_time is not the time of slot ${header.slot}`);
  verifyInclusion(header, leaf, receipt);
}
