// The node's state, which every page shows above its content.
import { fetchDocument, ignoreProblems } from './api.js';
import { renderBadge, renderBlockLink, renderLink, renderNotice } from './components.js';
import { patchChildren } from './dom.js';
import { formatTime } from './format.js';

// A node reports an old fork without halting, so its state does not reveal every report.
const FORK_POLL_INTERVAL_MS = 30_000;

let hasForkReport = false;
let forkPollTime = -Infinity;

async function pollForkReport(status) {
  if (hasForkReport || (status.state !== 'halted' && performance.now() - forkPollTime < FORK_POLL_INTERVAL_MS)) return;
  hasForkReport = Boolean(await fetchDocument(['fork-report']).catch(ignoreProblems('not_found')));
  forkPollTime = performance.now();
}

function renderStateNotice({ state, ready, waiting_reason: reason, finalized }) {
  if (state === 'halted') return renderNotice('error', 'This node has halted', reason);
  if (state === 'recovering') return renderNotice('warning', 'This node is recovering', reason);
  if (ready && !reason) return undefined;
  return renderNotice('warning', ready ? 'This node is waiting' : 'Finality has stalled', reason || `The last block is from ${formatTime(finalized.block_time)}.`);
}

function showStatus(summary, notices) {
  patchChildren(document.getElementById('node-state'), summary);
  patchChildren(document.getElementById('notices'), notices);
}

export async function refreshStatus() {
  try {
    const status = await fetchDocument(['status']);
    await pollForkReport(status);
    showStatus([renderBadge(status.state), ' Block ', renderBlockLink(status.finalized.height)], [
      hasForkReport && renderNotice('error', 'Conflicting blocks were finalized', renderLink('fork', {}, 'Open the fork report')),
      renderStateNotice(status),
    ]);
  } catch (error) {
    if (error.code === 'unauthorized') showStatus([], []);
    else showStatus(renderBadge('unreachable'), renderNotice('error', 'The node does not answer', `This page may be out of date: ${error.message}`));
  }
}
