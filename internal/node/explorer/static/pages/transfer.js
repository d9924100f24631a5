import { fetchDocument, fetchGenesis } from '../api.js';
import {
  renderAccountLink, renderBadge, renderBlockLink, renderCard, renderCode, renderDownloadButton, renderFields,
  renderMemberLink, renderNote, renderTiles, renderTitle, renderUserText,
} from '../components.js';
import { formatName, formatNumber, formatTime } from '../format.js';
import { renderOperation } from '../operation.js';

const EXPLANATION_BY_STATUS = {
  unknown: 'This node knows no transfer with this ID. It may be pending on another node.',
  pending: 'This node has accepted the transfer, which is not final yet.',
  expired: 'The transaction expired without an outcome. The member can sign the same ID again.',
};

const fetchValidatorMember = async (index) => (await fetchDocument(['validators'])).validators[index]?.member;

export async function renderTransfer(parameters) {
  const { id, validator } = parameters;
  const member = parameters.member ?? await fetchValidatorMember(validator);
  const { status, receipt, disputed } = await fetchDocument(['members', member, 'outcome'], { id });
  const title = renderTitle(receipt?.operation ? 'Operation ' : 'Transfer ', renderBadge(disputed ? 'disputed' : status));
  const identity = { ID: renderUserText(receipt?.id ?? id), Member: renderMemberLink(member), 'On this branch': disputed && formatName(status) };
  if (!receipt) return [title, renderCard('', renderFields(identity), renderNote(EXPLANATION_BY_STATUS[status]))];
  return [
    title,
    !receipt.operation && renderTiles({ From: renderAccountLink(receipt.from), To: renderAccountLink(receipt.to), Amount: formatNumber(receipt.amount) }),
    renderCard('', renderFields({
      Reason: receipt.reason && formatName(receipt.reason),
      ...identity,
      'Secondary ID': receipt.secondary_id && renderUserText(receipt.secondary_id),
      Memo: receipt.memo && renderUserText(receipt.memo),
      'Signed by': receipt.key && renderCode(receipt.key),
      Block: renderBlockLink(receipt.height),
      Time: formatTime(receipt.block_time),
    }), !disputed && renderDownloadButton('Download receipt', `receipt-${receipt.height}-${receipt.index}.json`, receipt)),
    receipt.operation && renderCard('Details', renderOperation(receipt.operation, await fetchGenesis())),
  ];
}
