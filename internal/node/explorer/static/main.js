// Routing and polling. A route is #/PAGE?PARAMETERS, and a page is an async function from its
// parameters to its content.
import { countDisputedResponses, getProblemCode, RequestError } from './api.js';
import { buildRoute, createSubmitListener, renderCard, renderNotice, renderTitle } from './components.js';
import { patchChildren } from './dom.js';
import { formatName } from './format.js';
import { renderAccount } from './pages/account.js';
import { renderBlock, renderBlocks } from './pages/blocks.js';
import { renderFork } from './pages/fork.js';
import { renderMember, renderMembers } from './pages/members.js';
import { renderHolds, renderQueue } from './pages/open-payments.js';
import { renderOverview } from './pages/overview.js';
import { renderPenalties, renderPenalty } from './pages/penalties.js';
import { renderProposal, renderProposals } from './pages/proposals.js';
import { renderSearch } from './pages/search.js';
import { renderTokenForm } from './pages/token.js';
import { renderTransfer } from './pages/transfer.js';
import { renderValidator, renderValidators } from './pages/validators.js';
import { restoreScrollPosition, saveScrollPosition } from './scroll.js';
import { refreshStatus } from './status.js';

const POLL_INTERVAL_MS = 1000;
// Pages that load every validator or member, or a proof, refresh less often.
const SLOW_POLL_INTERVAL_MS = 3000;

const PAGES = new Map(Object.entries({
  overview: { renderPage: renderOverview, section: 'overview' },
  blocks: { renderPage: renderBlocks, section: 'blocks' },
  block: { renderPage: renderBlock, section: 'blocks', isSlow: true },
  validators: { renderPage: renderValidators, section: 'validators', isSlow: true },
  validator: { renderPage: renderValidator, section: 'validators', isSlow: true },
  members: { renderPage: renderMembers, section: 'members', isSlow: true },
  member: { renderPage: renderMember, section: 'members', isSlow: true },
  account: { renderPage: renderAccount, section: 'members' },
  holds: { renderPage: renderHolds, section: 'members' },
  queue: { renderPage: renderQueue, section: 'members' },
  transfer: { renderPage: renderTransfer, section: 'members', isSlow: true },
  penalties: { renderPage: renderPenalties, section: 'penalties' },
  penalty: { renderPage: renderPenalty, section: 'penalties', isSlow: true },
  proposals: { renderPage: renderProposals, section: 'proposals', isSlow: true },
  proposal: { renderPage: renderProposal, section: 'proposals', isSlow: true },
  fork: { renderPage: renderFork, isSlow: true },
  search: { renderPage: renderSearch, isSlow: true },
}));
const UNKNOWN_PAGE = { renderPage: () => renderTitle('Page not found') };

const main = document.querySelector('main');
let latestRequestId = 0;
let refreshTimer;
let pagerLinkHash;

async function loadPage(name, { renderPage }, parameters) {
  const disputedCount = countDisputedResponses();
  try {
    const content = await renderPage(parameters);
    const isDisputed = countDisputedResponses() > disputedCount;
    return { content: [isDisputed && renderNotice('error', 'This page is disputed', 'It shows only this node’s branch of the fork.'), content], view: name };
  } catch (error) {
    if (!(error instanceof RequestError)) reportError(error);
    const code = getProblemCode(error);
    if (code === 'unauthorized') return { content: renderTokenForm(), view: 'token' };
    const content = [renderTitle(formatName(code ?? 'request_failed')), renderCard('', error.message)];
    return { content, view: 'error', error };
  }
}

/** Shows the content of a new route. After sorting or paging, the focus and the scroll position stay. */
function navigateTo(content, view) {
  const isFromControl = location.hash === pagerLinkHash || document.activeElement.matches('main form *');
  const defaultY = view === main.dataset.view && isFromControl ? scrollY : 0;
  pagerLinkHash = undefined;
  saveScrollPosition();
  if (view !== main.dataset.view) main.replaceChildren();
  patchChildren(main, content);
  for (const form of main.querySelectorAll('form')) form.reset();
  if (document.activeElement === document.body && main.dataset.view) main.focus({ preventScroll: true });
  restoreScrollPosition(defaultY);
}

async function showPage({ isRefresh = false } = {}) {
  const [, path, query] = location.hash.match(/^#?\/?([^?]*)(.*)$/);
  const name = path || 'overview';
  const page = PAGES.get(name) ?? UNKNOWN_PAGE;
  const requestId = ++latestRequestId;
  clearTimeout(refreshTimer);
  main.setAttribute('aria-busy', !isRefresh);
  const { content, view, error } = await loadPage(name, page, Object.fromEntries(new URLSearchParams(query)));
  if (requestId !== latestRequestId) return;

  const keepsContent = isRefresh && view === 'error' && main.dataset.view !== 'error';
  patchChildren(document.getElementById('refresh-error'),
    keepsContent && renderNotice('warning', 'This page is out of date', `Its refresh has failed: ${error.message}`));
  if (keepsContent) {
    scheduleRefresh(POLL_INTERVAL_MS);
    return;
  }
  if (isRefresh) patchChildren(main, content);
  else navigateTo(content, view);
  main.dataset.view = view;
  main.setAttribute('aria-busy', false);
  document.title = `${main.querySelector('h1').textContent} · Marrow`;
  for (const link of document.querySelectorAll('#sections a')) link.setAttribute('aria-current', link.hash === buildRoute(page.section));
  if (view !== 'token') scheduleRefresh(page.isSlow && view !== 'error' ? SLOW_POLL_INTERVAL_MS : POLL_INTERVAL_MS);
}

function scheduleRefresh(delayMs) {
  refreshTimer = setTimeout(() => (document.hidden ? scheduleRefresh(POLL_INTERVAL_MS) : showPage({ isRefresh: true })), delayMs);
}

/** Polls independently of the page, so that no slow or failed page request leaves an old status on screen. */
async function pollStatus() {
  try {
    if (!document.hidden && main.dataset.view !== 'token') await refreshStatus();
  } finally {
    setTimeout(pollStatus, POLL_INTERVAL_MS);
  }
}

document.getElementById('search').addEventListener('submit', createSubmitListener((values) => location.assign(buildRoute('search', values))));
main.addEventListener('click', ({ target }) => { pagerLinkHash = target.closest('.pager a')?.hash; });
addEventListener('hashchange', () => showPage());
showPage();
pollStatus();
