import { fetchDocument } from '../api.js';
import { renderBadge, renderBlockLink, renderCard, renderFields, renderMemberLink, renderTiles, renderTitle, selectPage } from '../components.js';
import { formatName, formatNumber, formatPercent } from '../format.js';
import { describeOperation } from '../operation.js';

const END_LABEL_BY_STATUS = { open: 'Open through block', delayed: 'Objections through block' };

function renderProposal(proposal) {
  const { kind, member, validators, owner_key, parameter } = proposal;
  return renderCard(`Proposal ${proposal.proposal}`, renderFields({
    Status: renderBadge(proposal.status),
    Reason: proposal.reason && formatName(proposal.reason),
    ...describeOperation({ kind, member, validators, owner_key, parameter }),
    Value: proposal.value && formatNumber(proposal.value),
    Created: ['By ', renderMemberLink(proposal.creator), ' in block ', renderBlockLink(proposal.created_height)],
    [END_LABEL_BY_STATUS[proposal.status] ?? 'Decided in block']: formatNumber(proposal.end_height),
    'Approving stake': `${formatNumber(proposal.approving_stake)} (${formatPercent(proposal.approving_stake_ratio)})`,
    Approvers: proposal.approvers.map((name) => [renderMemberLink(name), ' ']),
  }));
}

export async function renderProposals(parameters) {
  const [{ proposals }, protocol] = await Promise.all([fetchDocument(['proposals']), fetchDocument(['protocol'])]);
  const { start, end, pager } = selectPage('proposals', parameters, proposals.length);
  return [
    renderTitle('Proposals'),
    renderTiles({
      Open: proposals.filter(({ status }) => status === 'open').length,
      'Protocol version': protocol.version,
      'Stake ready to upgrade': formatPercent(protocol.upgrade_stake_ratio),
    }),
    proposals.length === 0 && renderCard('', 'No member has made a proposal.'),
    proposals.reverse().slice(start, end).map(renderProposal),
    pager && renderCard('', pager),
    renderCard('Current parameters', renderFields(Object.fromEntries(protocol.parameters.map(({ name, value }) => [formatName(name), formatNumber(value)])))),
  ];
}
