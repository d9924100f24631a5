// Routing and polling. A route is #/PAGE?PARAMETERS, and a page is an async function from its
// parameters to its content.
import { buildRoute, createSubmitListener, renderCard, renderTitle } from './components.js';
import { patchChildren } from './dom.js';
import { formatName } from './format.js';
import { renderAccount } from './pages/account.js';
import { renderBlock, renderBlocks } from './pages/blocks.js';
import { renderFork } from './pages/fork.js';
import { renderMember, renderMembers } from './pages/members.js';
import { renderOverview } from './pages/overview.js';
import { renderPenalties, renderPenalty } from './pages/penalties.js';
import { renderSearch } from './pages/search.js';
import { renderTokenForm } from './pages/token.js';
import { renderTransfer } from './pages/transfer.js';
import { renderValidator, renderValidators } from './pages/validators.js';
import { refreshStatus } from './status.js';

const POLL_INTERVAL_MS = 1000;
const SLOW_POLL_INTERVAL_MS = 10_000;
const RETRY_INTERVAL_MS = 2000;

const PAGES = new Map(Object.entries({
  overview: { renderPage: renderOverview, section: 'overview', refreshIntervalMs: POLL_INTERVAL_MS },
  blocks: { renderPage: renderBlocks, section: 'blocks', refreshIntervalMs: POLL_INTERVAL_MS },
  block: { renderPage: renderBlock, section: 'blocks' },
  validators: { renderPage: renderValidators, section: 'validators', refreshIntervalMs: SLOW_POLL_INTERVAL_MS },
  validator: { renderPage: renderValidator, section: 'validators', refreshIntervalMs: SLOW_POLL_INTERVAL_MS },
  members: { renderPage: renderMembers, section: 'members' },
  member: { renderPage: renderMember, section: 'members' },
  account: { renderPage: renderAccount, section: 'members' },
  transfer: { renderPage: renderTransfer, section: 'members' },
  penalties: { renderPage: renderPenalties, section: 'penalties', refreshIntervalMs: SLOW_POLL_INTERVAL_MS },
  penalty: { renderPage: renderPenalty, section: 'penalties' },
  fork: { renderPage: renderFork },
  search: { renderPage: renderSearch },
}));
const UNKNOWN_PAGE = { renderPage: () => renderTitle('Page not found') };

const main = document.querySelector('main');
let latestRequestId = 0;
let pageRefreshTime = Infinity;

async function loadPage({ renderPage, refreshIntervalMs }, parameters) {
  try {
    return { content: await renderPage(parameters), kind: 'page', refreshIntervalMs };
  } catch (error) {
    if (error.code === 'unauthorized') return { content: renderTokenForm(), kind: 'token' };
    const content = [renderTitle(formatName(error.code ?? 'request_failed')), renderCard('', error.message)];
    return { content, kind: 'error', refreshIntervalMs: RETRY_INTERVAL_MS };
  }
}

async function showPage({ isRefresh = false } = {}) {
  const [, name, query] = location.hash.match(/^#?\/?([^?]*)(.*)$/);
  const page = PAGES.get(name || 'overview') ?? UNKNOWN_PAGE;
  const requestId = ++latestRequestId;
  pageRefreshTime = Infinity;
  main.setAttribute('aria-busy', !isRefresh);
  const { content, kind, refreshIntervalMs = Infinity } = await loadPage(page, Object.fromEntries(new URLSearchParams(query)));
  if (requestId !== latestRequestId) return;

  // Patched elements keep their listeners, so only a refresh of the same content may reuse them.
  if (!isRefresh || kind !== main.dataset.kind) {
    main.replaceChildren();
    scrollTo(0, 0);
  }
  patchChildren(main, content);
  main.dataset.kind = kind;
  main.setAttribute('aria-busy', false);
  document.title = `${main.querySelector('h1').textContent} · Marrow`;
  for (const link of document.querySelectorAll('#sections a')) link.setAttribute('aria-current', link.hash === buildRoute(page.section));
  pageRefreshTime = performance.now() + refreshIntervalMs;
}

async function pollNode() {
  if (!document.hidden && main.dataset.kind !== 'token') {
    await Promise.all([refreshStatus(), performance.now() >= pageRefreshTime && showPage({ isRefresh: true })]);
  }
  setTimeout(pollNode, POLL_INTERVAL_MS);
}

document.getElementById('search').addEventListener('submit', createSubmitListener((values) => location.assign(buildRoute('search', values))));
addEventListener('hashchange', () => showPage());
showPage();
pollNode();
