// Why payments are slow, as the overview shows it.
import {
  renderCard, renderColumns, renderMemberLink, renderMeter, renderNote, renderNotice, renderTable, renderValidatorLink,
} from './components.js';
import { formatMilliseconds, formatName, formatPercent, formatSentence } from './format.js';

export const renderWarnings = ({ warnings = [] }) =>
  warnings.map(({ code, detail }) => renderNotice('warning', formatName(code), formatSentence(detail)));

export const formatLink = (link) => [
  `${(8 * link.sent_bytes_per_second / 1e6).toFixed(2)} Mbit/s sent`,
  `${(100 * link.retransmitted_ratio).toFixed(1)}% resent`,
  `${formatMilliseconds(link.queueing_seconds)} of queueing`,
].join(', ');

const renderPhases = (timing) => renderCard('From the end of a slot to finality', renderTable(timing.phases, [
  ['Phase', ({ phase }) => formatName(phase), 'wrapping'],
  ['Share', (phase) => renderMeter(Math.round(100 * phase.mean_seconds / (timing.mean_seconds || 1)) / 100)],
  ['Mean', (phase) => formatMilliseconds(phase.mean_seconds), 'number'],
  ['Max', (phase) => formatMilliseconds(phase.max_seconds), 'number'],
]), renderNote(`The last ${timing.block_count} blocks took ${formatMilliseconds(timing.mean_seconds)} on average, `,
  `and at most ${formatMilliseconds(timing.max_seconds)}.`));

function renderLateValidators({ late_validators: validators = [], late_validator_count: count }) {
  return renderCard('Late validators', renderTable(validators, [
    ['Validator', ({ index, member }) => [renderValidatorLink(index), ' ', renderMemberLink(member)]],
    ['Stake', (validator) => formatPercent(validator.stake_ratio), 'number'],
    ['Late blocks', (validator) => validator.late_block_count, 'number wrapping'],
    ['Failed views', (validator) => validator.failed_view_count, 'number wrapping'],
  ], 'No validator was late for these blocks.'),
  count > validators.length && renderNote(`${count - validators.length} more were late, with less effect.`));
}

export const renderBlockTiming = (status) =>
  status.block_timing.block_count > 0 && renderColumns(renderPhases(status.block_timing), renderLateValidators(status));
