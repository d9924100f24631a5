import { fetchDocument, ignoreProblems } from '../api.js';
import {
  renderAccountLink, renderBadge, renderBlockLink, renderCard, renderCode, renderFields, renderFilterForm, renderLink,
  renderMemberLink, renderMeter, renderNote, renderPager, renderTable, renderTiles, renderTitle, renderValidatorLink, selectPage,
} from '../components.js';
import { createElement } from '../dom.js';
import { formatNumber, formatPercent, formatTime } from '../format.js';

const LOW_PARTICIPATION = 0.9;

const hasStake = (validator) => Number(validator.stake) > 0;

/** Returns the ledger's status, except that an active validator whose votes are missing is "not_voting". */
const getStatus = ({ status, voting }) => (status === 'active' && !voting ? 'not_voting' : status);

export const renderValidatorStatus = (validator) => renderBadge(getStatus(validator));

const getCurrentParticipation = ({ participation, voting }) => (voting ? participation : 0);

const SORT_ORDERS = [
  { name: 'stake', label: 'Largest stake', getSortKey: (validator) => -Number(validator.stake) },
  { name: 'participation', label: 'Lowest participation', getSortKey: (validator) => (hasStake(validator) ? getCurrentParticipation(validator) : Number.MAX_VALUE) },
  { name: 'index', label: 'Index', getSortKey: (validator) => validator.index },
];

function renderSortControl(selectedOrder) {
  const options = SORT_ORDERS.map((order) => createElement('option', { value: order.name, ...(order === selectedOrder && { selected: '' }) }, order.label));
  return createElement('select', { name: 'sort', 'aria-label': 'Sort order', change: (event) => event.target.form.requestSubmit() }, options);
}

const renderParticipation = (validator) =>
  (validator.voting ? renderMeter(validator.participation, validator.participation < LOW_PARTICIPATION ? 'warning' : 'success') : renderValidatorStatus(validator));

const matchesFilter = (validator, filter) =>
  validator.member.includes(filter) || [`${validator.index}`, `#${validator.index}`, getStatus(validator).replace('_', ' ')].includes(filter);

export async function renderValidators(parameters) {
  const { validators, total_stake: totalStake, era } = await fetchDocument(['validators']);
  const getShare = (validator) => Number(validator.stake) / Number(totalStake);
  const maxShare = validators.reduce((max, validator) => Math.max(max, getShare(validator)), 0);
  const filter = (parameters.filter ?? '').trim().toLowerCase();
  const order = SORT_ORDERS.find(({ name }) => name === parameters.sort) ?? SORT_ORDERS[0];
  const matches = validators
    .filter((validator) => matchesFilter(validator, filter))
    .sort((first, second) => order.getSortKey(first) - order.getSortKey(second));
  const { start, end, pager } = selectPage('validators', parameters, matches.length);
  return [
    renderTitle('Validators'),
    renderTiles({
      Voting: `${formatNumber(validators.filter(({ voting }) => voting).length)} of ${formatNumber(validators.length)}`,
      'Total stake': formatNumber(totalStake),
      'Voting stake': formatPercent(validators.reduce((sum, validator) => sum + (validator.voting ? getShare(validator) : 0), 0)),
      Era: formatNumber(era),
    }),
    renderCard('',
      renderFilterForm('validators', filter, 'Member, #index or status', renderSortControl(order)),
      renderTable(matches.slice(start, end), [
        ['Index', (validator) => renderValidatorLink(validator.index)],
        ['Member', (validator) => renderMemberLink(validator.member)],
        ['Status', renderValidatorStatus, 'wide-only'],
        ['Stake', (validator) => formatNumber(validator.stake), 'number wide-only'],
        ['Share', (validator) => renderMeter(getShare(validator), '', maxShare)],
        ['Participation', renderParticipation],
      ], 'No validator matches the filter.'),
      pager,
      renderNote('Participation is the share of the last 32 blocks that record the validator’s vote.')),
  ];
}

/** Returns the time of the block at `height` if every slot from now on has a block. */
function estimateTime(height, { finalized, time, slot_ms: slotMs }) {
  const startMs = Math.max(Date.parse(finalized.block_time), Date.parse(time) - slotMs);
  return `about ${formatTime(startMs + Math.max(1, height - finalized.height) * slotMs)}`;
}

const renderRewards = ({ index, cursor }, rewards, status) => renderCard('Rewards',
  renderFields({
    Accrued: formatNumber(rewards.accrued_reward),
    'Next payment': rewards.ended ? 'None' : estimateTime(rewards.next_reward_height, status),
  }),
  renderTable(rewards.entries, [
    ['Paid at', (entry) => formatTime(entry.block_time)],
    ['Block', (entry) => renderBlockLink(entry.height)],
    ['Reward', (entry) => formatNumber(entry.amount), 'number'],
  ], 'No reward was paid in this period.'),
  renderPager('validator', { Latest: cursor && { index }, Older: rewards.next_cursor && { index, cursor: rewards.next_cursor } }));

export async function renderValidator(parameters) {
  const { index, cursor } = parameters;
  const [{ validators, total_stake: totalStake }, status] = await Promise.all([fetchDocument(['validators']), fetchDocument(['status'])]);
  const validator = validators.find((candidate) => String(candidate.index) === index);
  if (!validator) return [renderTitle('Unknown validator'), renderCard('', `Validator indexes range from 0 to ${validators.length - 1}.`)];
  const rewards = await fetchDocument(['validators', index, 'rewards'], { cursor }).catch(ignoreProblems('pruned', 'history_incomplete'));
  return [
    renderTitle(`Validator #${index} `, renderValidatorStatus(validator)),
    renderTiles({
      Deposit: formatNumber(validator.deposit),
      Stake: formatNumber(validator.stake),
      'Share of stake': formatPercent(Number(validator.stake) / Number(totalStake)),
      Participation: validator.voting ? formatPercent(validator.participation) : 'None',
    }),
    renderCard('', renderFields({
      Member: renderMemberLink(validator.member),
      Penalty: validator.status === 'slashed' && renderLink('penalty', { index }, 'Show the conflicting votes'),
      Successor: validator.successor && renderValidatorLink(validator.successor),
      'Supported version': validator.supported_version,
      'Digest store': validator.incarnation && (validator.incarnation.persistent ? 'Persistent' : 'tmpfs'),
      'Deposit account': renderAccountLink(`deposit/${index}`),
      'Last vote': validator.last_vote_height > 0 ? ['Block ', renderBlockLink(validator.last_vote_height)] : 'None',
      Addresses: validator.addresses?.join(', '),
      'Vote key': renderCode(validator.key),
      'Transport key': renderCode(validator.transport_key),
    })),
    validator.withdrawals && renderCard('Unbonding', renderTable(validator.withdrawals, [
      ['Payout', (withdrawal) => estimateTime(withdrawal.payout_height, status), 'wrapping'],
      ['Payout height', (withdrawal) => formatNumber(withdrawal.payout_height)],
      ['Amount', (withdrawal) => formatNumber(withdrawal.amount), 'number'],
    ], 'No withdrawals.'), renderNote('Unbonding is counted in blocks, so each missed slot delays the payout.')),
    rewards ? renderRewards(parameters, rewards, status) : renderCard('Rewards', 'This node has pruned that history, or is still fetching it.'),
  ];
}
