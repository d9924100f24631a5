import { fetchDocument } from '../api.js';
import {
  renderBadge, renderBlockLink, renderCard, renderColumns, renderFields, renderFilterControls, renderLink,
  renderMemberLink, renderNote, renderRouteForm, renderStackedTable, renderTable, renderTiles, renderTitle,
  renderUserText, selectPage,
} from '../components.js';
import { createElement } from '../dom.js';
import { formatName, formatNumber, formatPercent, formatTime } from '../format.js';
import { describeOperation } from '../operation.js';

const DEADLINE_LABEL_BY_STATUS = {
  open: 'Approve until', delayed: 'Object until', objected: 'Overrule until', overruled: 'Takes effect',
};

const isUndecided = ({ status }) => status in DEADLINE_LABEL_BY_STATUS;

const needsStake = ({ status }) => status === 'open' || status === 'objected';

const getEndLabel = ({ status }) => DEADLINE_LABEL_BY_STATUS[status] ?? `${formatName(status)} at`;

function formatEnd(proposal) {
  if (!proposal.end_time) return `block ${formatNumber(proposal.end_height)}`;
  return `${isUndecided(proposal) ? 'about ' : ''}${formatTime(proposal.end_time)}`;
}

const formatSubject = ({ kind, member, parameter, validators = [] }) =>
  [formatName(kind), member, parameter, ...validators.map((index) => `#${index}`)].filter(Boolean).join(' ');

const renderProposalLink = (proposal) =>
  renderLink('proposal', { number: proposal.proposal }, `${proposal.proposal}: ${formatSubject(proposal)}`);

const renderMemberLinks = (names) => names.map((name) => [renderMemberLink(name), ' ']);

const renderNameList = (names) => createElement('div', { class: 'names' }, names.map(renderMemberLink));

export async function renderProposals(parameters) {
  const [{ proposals }, protocol] = await Promise.all([fetchDocument(['proposals']), fetchDocument(['protocol'])]);
  proposals.sort((first, second) => isUndecided(second) - isUndecided(first) || second.proposal - first.proposal);
  const { start, end, pager } = selectPage('proposals', parameters, proposals.length);
  const values = protocol.parameters.map(({ name, value }) => [formatName(name), formatNumber(value)]);
  return [
    renderTitle('Proposals'),
    renderTiles({
      Undecided: proposals.filter(isUndecided).length,
      'Protocol version': protocol.version,
      'Stake ready to upgrade': formatPercent(protocol.upgrade_stake_ratio),
    }),
    renderCard('', renderStackedTable(proposals.slice(start, end), [
      ['Proposal', renderProposalLink, 'text'],
      ['Status', (row) => renderBadge(row.status)],
      ['In favor', (row) => formatPercent(row.approving_stake_ratio), 'number'],
      ['Still needed', (row) => needsStake(row) && formatNumber(row.missing_stake), 'number'],
      ['Deadline or decision', formatEnd],
    ], 'No member has made a proposal.'), pager),
    renderCard('Current parameters', renderFields(Object.fromEntries(values))),
  ];
}

function renderContent(proposal) {
  const { kind, member, validators, owner_key, parameter, archive_nodes } = proposal;
  return renderCard('', renderFields({
    ...describeOperation({ kind, member, validators, owner_key, parameter, archive_nodes }),
    Value: proposal.value && formatNumber(proposal.value),
    Reason: proposal.creator_reason ? renderUserText(proposal.creator_reason) : 'None given',
    Affects: proposal.affected_members && renderMemberLinks(proposal.affected_members),
    Created: ['By ', renderMemberLink(proposal.creator), ' in block ', renderBlockLink(proposal.created_height)],
    Objection: proposal.objection && 'The current owner key has objected.',
    Failure: proposal.reason && formatName(proposal.reason),
    [getEndLabel(proposal)]: [formatEnd(proposal), proposal.end_time && `, block ${formatNumber(proposal.end_height)}`],
  }), isUndecided(proposal) && renderNote('Deadlines are counted in blocks, so each missed slot postpones them.'));
}

function renderVoters(proposal, parameters) {
  const filter = (parameters.filter ?? '').trim().toLowerCase();
  const [verb, names] = proposal.objection ? ['overruled', proposal.overrulers] : ['approved', proposal.approvers];
  const voters = names ?? [];
  const matchingVoters = voters.filter((name) => name.includes(filter)).sort();
  const missing = proposal.missing_members.filter(({ member }) => member.includes(filter));
  const { start, end, pager } = selectPage('proposal', parameters, missing.length);
  const emptyText = filter ? 'No member matches the filter.' : 'No member.';
  return [
    renderRouteForm('proposal', { number: parameters.number }, renderFilterControls(filter, 'Member name')),
    renderColumns(
      renderCard(`Not ${verb}`, renderFields({ Members: formatNumber(proposal.missing_members.length) }),
        renderTable(missing.slice(start, end), [
          ['Member', ({ member }) => renderMemberLink(member)],
          ['Current stake', ({ stake }) => formatNumber(stake), 'number'],
        ], emptyText), pager),
      renderCard(formatName(verb), renderFields({ 'Members in favor': formatNumber(voters.length) }),
        matchingVoters.length > 0 ? renderNameList(matchingVoters) : renderNote(emptyText))),
  ];
}

export async function renderProposal(parameters) {
  const proposal = await fetchDocument(['proposals', parameters.number]);
  // A vote that ended in protocol version 2 has no recorded stakes.
  const hasRecordedStakes = proposal.total_stake && !needsStake(proposal);
  const stakeLabel = hasRecordedStakes ? 'In favor at the decision' : 'Current stake in favor';
  return [
    renderTitle(`Proposal ${proposal.proposal} `, renderBadge(proposal.status)),
    renderTiles({
      [stakeLabel]: `${formatNumber(proposal.approving_stake)} (${formatPercent(proposal.approving_stake_ratio)})`,
      'Required stake': proposal.required_stake && formatNumber(proposal.required_stake),
      'Still needed': needsStake(proposal) && formatNumber(proposal.missing_stake),
    }),
    renderContent(proposal),
    renderVoters(proposal, parameters),
  ];
}
