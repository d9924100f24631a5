import { fetchDocument } from '../api.js';
import {
  renderAccountLink, renderBadge, renderBlockLink, renderCard, renderCode, renderFields, renderFilterForm, renderLink,
  renderMemberLink, renderMeter, renderNote, renderTable, renderTiles, renderTitle, renderValidatorLink, selectPage,
} from '../components.js';
import { createElement } from '../dom.js';
import { formatNumber, formatPercent } from '../format.js';

const LOW_PARTICIPATION = 0.9;

const hasStake = (validator) => Number(validator.stake) > 0;

const SORT_ORDERS = [
  { name: 'stake', label: 'Largest stake', getSortKey: (validator) => -Number(validator.stake) },
  { name: 'participation', label: 'Lowest participation', getSortKey: (validator) => (hasStake(validator) ? validator.participation : Number.MAX_VALUE) },
  { name: 'index', label: 'Index', getSortKey: (validator) => validator.index },
];

function renderSortControl(selectedOrder) {
  const options = SORT_ORDERS.map((order) => createElement('option', { value: order.name, ...(order === selectedOrder && { selected: '' }) }, order.label));
  return createElement('select', { name: 'sort', 'aria-label': 'Sort order', change: (event) => event.target.form.requestSubmit() }, options);
}

const renderParticipation = (validator) =>
  (hasStake(validator) ? renderMeter(validator.participation, validator.participation < LOW_PARTICIPATION ? 'warning' : 'success') : renderBadge(validator.status));

export async function renderValidators(parameters) {
  const { validators, total_stake: totalStake, era } = await fetchDocument(['validators']);
  const getShare = (validator) => Number(validator.stake) / Number(totalStake);
  const maxShare = validators.reduce((max, validator) => Math.max(max, getShare(validator)), 0);
  const filter = (parameters.filter ?? '').trim().toLowerCase();
  const order = SORT_ORDERS.find(({ name }) => name === parameters.sort) ?? SORT_ORDERS[0];
  const matches = validators
    .filter(({ member, index, status }) => member.includes(filter) || [`${index}`, `#${index}`, status].includes(filter))
    .sort((first, second) => order.getSortKey(first) - order.getSortKey(second));
  const { start, end, pager } = selectPage('validators', parameters, matches.length);
  return [
    renderTitle('Validators'),
    renderTiles({
      Active: `${formatNumber(validators.filter(({ status }) => status === 'active').length)} of ${formatNumber(validators.length)}`,
      'Total stake': formatNumber(totalStake),
      'Voting stake': formatPercent(validators.reduce((sum, validator) => sum + getShare(validator) * validator.participation, 0)),
      Era: formatNumber(era),
    }),
    renderCard('',
      renderFilterForm('validators', filter, 'Member, #index or status', renderSortControl(order)),
      renderTable(matches.slice(start, end), [
        ['Index', (validator) => renderValidatorLink(validator.index)],
        ['Member', (validator) => renderMemberLink(validator.member)],
        ['Status', (validator) => renderBadge(validator.status), 'wide-only'],
        ['Stake', (validator) => formatNumber(validator.stake), 'number wide-only'],
        ['Share', (validator) => renderMeter(getShare(validator), '', maxShare)],
        ['Participation', renderParticipation],
      ], 'No validator matches the filter.'),
      pager,
      renderNote('Participation is the share of the last 32 blocks that record the validator’s vote.')),
  ];
}

export async function renderValidator({ index }) {
  const { validators, total_stake: totalStake } = await fetchDocument(['validators']);
  const validator = validators.find((candidate) => String(candidate.index) === index);
  if (!validator) return [renderTitle('Unknown validator'), renderCard('', `Validator indexes range from 0 to ${validators.length - 1}.`)];
  return [
    renderTitle(`Validator #${index} `, renderBadge(validator.status)),
    renderTiles({
      Deposit: formatNumber(validator.deposit),
      Stake: formatNumber(validator.stake),
      'Share of stake': formatPercent(Number(validator.stake) / Number(totalStake)),
      Participation: formatPercent(validator.participation),
    }),
    renderCard('', renderFields({
      Member: renderMemberLink(validator.member),
      Penalty: validator.status === 'slashed' && renderLink('penalty', { index }, 'Show the conflicting votes'),
      'Deposit account': renderAccountLink(`deposit/${index}`),
      'Last vote': validator.last_vote_height > 0 ? ['Block ', renderBlockLink(validator.last_vote_height)] : 'None',
      Addresses: validator.addresses?.join(', '),
      'Vote key': renderCode(validator.key),
      'Transport key': renderCode(validator.transport_key),
    })),
    validator.withdrawals && renderCard('Unbonding', renderTable(validator.withdrawals, [
      ['Payout height', (withdrawal) => formatNumber(withdrawal.payout_height)],
      ['Amount', (withdrawal) => formatNumber(withdrawal.amount), 'number'],
    ], 'No withdrawals.')),
  ];
}
