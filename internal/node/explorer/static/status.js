// The node's state, which every page shows above its content.
import { fetchDocument, getProblemCode, ignoreProblems } from './api.js';
import { renderBadge, renderBlockLink, renderLink, renderMemberLink, renderNotice, renderValidatorLink } from './components.js';
import { createElement, patchChildren } from './dom.js';
import { formatNumber, formatPercent, formatSentence } from './format.js';

// A node reports an old fork without halting, so its state does not reveal every report.
const FORK_POLL_INTERVAL_MS = 30_000;
const STATUS_TIMEOUT_MS = 3000;

let hasForkReport = false;
let forkPollTime = -Infinity;

async function pollForkReport(status) {
  hasForkReport ||= status.state === 'halted';
  if (hasForkReport || performance.now() - forkPollTime < FORK_POLL_INTERVAL_MS) return;
  hasForkReport = Boolean(await fetchDocument(['fork-report'], {}, { timeoutMs: STATUS_TIMEOUT_MS }).catch(ignoreProblems('not_found')));
  forkPollTime = performance.now();
}

function renderMissingValidators({ missing_validators: validators = [], missing_validator_count: count }) {
  return [
    validators.map(({ index, member, stake, stake_ratio: ratio }) => createElement('span', { class: 'missing', 'data-key': index },
      'Missing: ', renderMemberLink(member), ', validator ', renderValidatorLink(index), `, stake ${formatNumber(stake)} (${formatPercent(ratio)})`)),
    count > validators.length && `${count - validators.length} smaller validators are missing too.`,
  ];
}

function getNoticeTitle({ state, ready, waiting_reason: reason }) {
  if (state === 'recovering') return 'This node is recovering';
  if (ready) return 'This node is waiting';
  return reason ? 'Finality has stalled' : 'This node is not ready';
}

function renderStateNotice(status) {
  const { state, waiting_reason: reason, disputed_height: disputedHeight = 1 } = status;
  if (state === 'halted') return renderNotice('error', 'This node has halted', `Block ${formatNumber(disputedHeight)} and all later blocks are disputed.`);
  const reasons = [...new Set([status.not_ready_reason, reason])].filter(Boolean).map(formatSentence).join(' ');
  return reasons !== '' && renderNotice('warning', getNoticeTitle(status), reasons, renderMissingValidators(status));
}

function showStatus(summary, notices) {
  patchChildren(document.getElementById('node-state'), summary);
  patchChildren(document.getElementById('notices'), notices);
}

export async function refreshStatus() {
  try {
    const status = await fetchDocument(['status'], {}, { timeoutMs: STATUS_TIMEOUT_MS });
    await pollForkReport(status);
    showStatus([renderBadge(status.state), ' Block ', renderBlockLink(status.finalized.height)], [
      hasForkReport && renderNotice('error', 'Conflicting blocks were finalized', renderLink('fork', {}, 'Open the fork report')),
      status.behind && renderNotice('error', 'This node has no recent block', 'Balances and lists may be out of date.'),
      renderStateNotice(status),
    ]);
  } catch (error) {
    if (getProblemCode(error) === 'unauthorized') showStatus([], []);
    else showStatus(renderBadge('unreachable'), renderNotice('error', 'The node does not answer', `This page may be out of date: ${error.message}`));
  }
}
