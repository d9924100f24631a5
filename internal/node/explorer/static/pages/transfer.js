import { fetchDocument, fetchGenesis } from '../api.js';
import {
  renderAccountLink, renderBadge, renderBlockLink, renderCard, renderCode, renderDownloadButton, renderFields,
  renderLink, renderMemberLink, renderNote, renderTiles, renderTitle, renderUserText,
} from '../components.js';
import { formatName, formatNumber, formatTime } from '../format.js';
import { renderOperation } from '../operation.js';

const EXPLANATION_BY_STATUS = {
  unknown: 'This node knows no transfer that this member has paid with this ID. An ID belongs to the payer: for a received transfer, search with the paying member.',
  pending: 'This node has accepted the transfer, which is not final yet.',
  expired: 'The transaction expired without an outcome. The member can sign the same ID again.',
  reserved: 'The amount is reserved until the payee answers or the deadline passes. It is not paid yet.',
  queued: 'The payment waits for funds until its deadline. It is not paid yet.',
};

export const getItemKind = ({ operation, kind = 'transfer' }) => operation?.kind ?? kind;

export const isPaymentReceipt = (receipt) => ['transfer', 'hold', 'queued_transfer'].includes(getItemKind(receipt));

/** Links to the payment that the `receipt` of a resolution or a recall is about. */
const renderSubjectLink = ({ kind, from, to, memo }) =>
  renderLink('transfer', { member: (kind === 'recall' ? from : to).split('/')[0], id: memo }, renderUserText(memo));

const fetchValidatorMember = async (index) => (await fetchDocument(['validators'])).validators[index]?.member;

export async function renderTransfer(parameters) {
  const { id, validator } = parameters;
  const member = parameters.member ?? await fetchValidatorMember(validator);
  const { status, receipt, disputed } = await fetchDocument(['members', member, 'outcome'], { id });
  const kind = receipt?.operation ? 'operation' : receipt?.kind ?? 'transfer';
  const title = renderTitle(`${formatName(kind)} `, renderBadge(disputed ? 'disputed' : status));
  const identity = { ID: renderUserText(receipt?.id ?? id), Member: renderMemberLink(member), 'On this branch': disputed && formatName(status) };
  if (!receipt) return [title, renderCard('', renderFields(identity), renderNote(EXPLANATION_BY_STATUS[status]))];
  const isPayment = isPaymentReceipt(receipt);
  return [
    title,
    isPayment && renderTiles({ From: renderAccountLink(receipt.from), To: renderAccountLink(receipt.to), Amount: formatNumber(receipt.amount) }),
    renderCard('', renderFields({
      Reason: receipt.reason && formatName(receipt.reason),
      'Reason code': receipt.reason_code && renderCode(receipt.reason_code),
      ...identity,
      'Secondary ID': receipt.id !== id && renderUserText(id),
      Payment: !isPayment && !receipt.operation && renderSubjectLink(receipt),
      Memo: isPayment && receipt.memo && renderUserText(receipt.memo),
      Deadline: receipt.deadline && formatTime(receipt.deadline),
      Priority: kind === 'queued_transfer' && String(receipt.priority ?? 0),
      'Opened in block': receipt.first_height && renderBlockLink(receipt.first_height),
      'Signed by': receipt.key && renderCode(receipt.key),
      Block: renderBlockLink(receipt.height),
      Time: formatTime(receipt.block_time),
    }), status in EXPLANATION_BY_STATUS && renderNote(EXPLANATION_BY_STATUS[status]), !disputed && renderDownloadButton('Download receipt', `receipt-${receipt.height}-${receipt.index}.json`, receipt)),
    receipt.operation && renderCard('Details', renderOperation(receipt.operation, await fetchGenesis())),
  ];
}
