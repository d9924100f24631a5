// Every page in every state. These tests change only the devnet in MARROW_GOVERNANCE_DEVNET.
import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { readFileSync } from 'node:fs';
import { after, before, test } from 'node:test';
import { checkLayout, loadDevnet, openPage, readColumn, readField, submitField, waitForHeading } from './fixtures.js';

const REASON = '<b>Insolvent</b> since "March" & closed';
const TIME_PATTERN = /\d{4}-\d\d-\d\d \d\d:\d\d:\d\d UTC/;
const ROUTES = [
  'overview', 'blocks', 'block?height=1', 'validators', 'validator?index=1', 'members', 'member?name=member1',
  'account?account=member1/0', 'account?account=member1/*&from=2020-01-01&to=2999-01-01',
  'holds?account=member1/*', 'queue?account=member1/0',
  'transfer?member=member0&id=forked', 'penalties', 'penalty?index=1', 'proposals', 'proposal?number=1', 'fork',
  'search?query=!',
];

const { devnet, resolvePath, runProgram } = loadDevnet(process.env.MARROW_GOVERNANCE_DEVNET);
const baseURL = devnet.nodes[0].api;
const fetchJson = async (path) => (await fetch(baseURL + path)).json();
const runAsMember = (index, ...words) => runProgram('marrow', ...words, `--key=${devnet.members[index].key}`);
const { schemas } = (await fetchJson('/openapi.json')).components;
const unreadyStatus = {
  ...await fetchJson('/v1/status'), ready: false, behind: true, not_ready_reason: 'at height 5 of 9',
};

let successorNode;

/** Replaces the key of validator 2, whose node is not running, and starts its successor on the same ports. */
function replaceValidatorKey() {
  const { api, peer } = devnet.nodes[2];
  runProgram('marrow', 'init', '--home=successor', '--genesis', devnet.genesis, '--peer-listen', peer,
    '--api-listen', new URL(api).host);
  runAsMember(2, 'validator', 'replace-vote-key', '2', '--home=successor');
  successorNode = spawn('marrow', ['node', '--home', resolvePath('successor')], { stdio: 'ignore' });
}

before(() => {
  replaceValidatorKey();
  for (const member of ['member3', 'member2', 'member1']) {
    runAsMember(0, 'proposal', 'create', 'suspend', '--member', member, '--reason', REASON, `--id=suspend-${member}`);
  }
  runAsMember(1, 'proposal', 'approve', '1', '--id=approval');
  runAsMember(0, 'proposal', 'withdraw', '2');
  const ownerKey = runProgram('marrow', 'keys', 'generate', 'numeric.key').trim();
  runProgram('marrow', 'member', 'admit', '3', '--owner-key', ownerKey, '--key', devnet.cooperative_key);
});

after(() => successorNode?.kill() && once(successorNode, 'exit'));

test('the routes of these tests cover every page', () => {
  const source = readFileSync(new URL('../static/main.js', import.meta.url), 'utf8');
  const pages = [...source.matchAll(/^ +(\w+): \{ renderPage:/gm)].map(([, page]) => page);
  assert.deepEqual([...new Set(ROUTES.map((route) => route.split('?')[0]))], pages);
});

const prunedResponse = { status: 410, json: { code: 'pruned', detail: 'the block is pruned' } };
const prunedPaths = ['entries*', 'blocks/*/*', 'validators/*/rewards*', 'members/*/statement*', 'members/*/outcome*'];

for (const [state, [options, expectedText]] of Object.entries({
  active: [{}, 'Active'],
  stalled: [{ baseURL: process.env.MARROW_STALLED_NODE }, 'Finality has stalled'],
  halted: [{ baseURL: process.env.MARROW_FORKED_NODE }, 'This node has halted'],
  recovering: [{ baseURL: process.env.MARROW_RECOVERING_NODE }, 'Recovery needs the heights of'],
  behind: [{ mocks: { '/v1/status': { json: unreadyStatus } } }, 'At height 5 of 9.'],
  pruned: [{ mocks: Object.fromEntries(prunedPaths.map((path) => [`/v1/${path}`, prunedResponse])) }, 'Active'],
  unreachable: [{ mocks: { '/v1/**': { status: 502, body: 'Bad Gateway' } } }, 'The node does not answer'],
})) {
  test(`every page opens on a node that is ${state}`, async (context) => {
    const page = await openPage(context, 'missing', { baseURL, viewport: { width: 360, height: 720 }, ...options });
    for (const route of ROUTES) {
      await waitForHeading(page, 'Page not found');
      await page.goto(`/#/${route}`);
      await waitForHeading(page, /^(?!Page not found)/);
      await page.getByText(expectedText).first().waitFor();
      await checkLayout(page, `${state}-${route}`);
      await page.goto('/#/missing');
    }
  });
}

for (const [schema, route, path, heading, setStatus] of [
  ['Proposal', 'proposal?number=3', '/v1/proposals/3', 'Proposal 3', (json, status) => ({ ...json, status })],
  ['Proposal', 'proposals', '/v1/proposals', 'Proposals',
    (json, status) => ({ ...json, proposals: json.proposals.map((proposal) => ({ ...proposal, status })) })],
  ...[['validators', 'Validators'], ['validator?index=0', 'Validator #0'], ['member?name=member0', 'Member member0']]
    .map(([route, heading]) => ['Validator', route, '/v1/validators', heading,
      (json, status) => ({ ...json, validators: json.validators.map((validator) => ({ ...validator, status })) })]),
]) {
  test(`${route} shows every status of the API's ${schema}`, async (context) => {
    const [page, json] = await Promise.all([openPage(context, route, { baseURL }), fetchJson(path)]);
    for (const status of schemas[schema].properties.status.enum) {
      await page.route(path, (request) => request.fulfill({ json: setStatus(json, status) }));
      await page.reload();
      await waitForHeading(page, heading);
      await page.locator('main .badge', { hasText: status }).first().waitFor();
      await checkLayout(page, `${route}-${status}`);
    }
  });
}

test('a transfer without a receipt explains its status', async (context) => {
  for (const status of ['unknown', 'pending', 'expired']) {
    const mocks = { '/v1/members/*/outcome*': { json: { status } } };
    const page = await openPage(context, 'transfer?member=member0&id=x', { baseURL, mocks });
    await waitForHeading(page, `Transfer ${status}`);
    assert.match(await page.locator('main .note').textContent(), /^Th.+\.$/);
  }
});

test('a suspended member has a page', async (context) => {
  const page = await openPage(context, 'member?name=member3', { baseURL });
  await waitForHeading(page, 'Member member3 Suspended');
});

test('an open proposal shows its reason, its deadline, and the stake and members that it lacks', async (context) => {
  const page = await openPage(context, 'proposals', { baseURL });
  await waitForHeading(page, 'Proposals');
  assert.deepEqual(await readColumn(page, 'Status'), ['Open', 'Withdrawn', 'Enacted']);
  await checkLayout(page, 'real-proposals');
  await page.getByRole('link', { name: '3: Suspend member1' }).click();
  assert.equal(await readField(page, 'Reason'), REASON);
  const proposal = await fetchJson('/v1/proposals/3');
  assert.equal((await readField(page, 'Still needed')).replaceAll(',', ''), proposal.missing_stake);
  const [deadline] = (await readField(page, 'Approve until')).match(TIME_PATTERN);
  assert.ok(Math.abs(Date.parse(deadline) - Date.parse(proposal.end_time)) < 60_000);
  assert.deepEqual(await readColumn(page, 'Member'), ['member1', 'member2']);
});

test('a decided proposal shows the time and the stake of its decision', async (context) => {
  const page = await openPage(context, 'transfer?member=member1&id=approval', { baseURL });
  await page.locator('[data-key="Proposal number"] a').click();
  await waitForHeading(page, 'Proposal 1 Enacted');
  assert.equal(await readField(page, 'In favor at the decision'), '200,000.00 (95.2%)');
  await submitField(page, 'Search', 'proposal 2');
  await waitForHeading(page, 'Proposal 2 Withdrawn');
  assert.match(await readField(page, 'Withdrawn at'), TIME_PATTERN);
  assert.equal(await page.getByText('Still needed').count(), 0);
});

test('the 640 members of a proposal can be paged and filtered', async (context) => {
  const names = Array.from({ length: 640 }, (_, index) => `firm${index}`);
  const json = {
    ...await fetchJson('/v1/proposals/3'),
    approvers: names.slice(0, 300),
    missing_members: names.slice(300).map((member) => ({ member, stake: '1000.00' })),
  };
  const page = await openPage(context, 'proposal?number=3', { baseURL, mocks: { '/v1/proposals/3': { json } } });
  assert.deepEqual([await readField(page, 'Members in favor'), await readField(page, 'Members')], ['300', '340']);
  await checkLayout(page, 'proposal-640');
  await page.getByRole('link', { name: 'Next' }).click();
  await page.getByText('51–100 of 340').waitFor();
  await submitField(page, 'Member name', ' FIRM63');
  await page.getByRole('link', { name: 'firm639' }).waitFor();
  assert.deepEqual(await page.locator('.names a').allTextContents(), ['firm63']);
});

test('a key replacement links to its operation, and the replaced validator expects no reward', async (context) => {
  const page = await openPage(context, 'account?account=deposit/2', { baseURL });
  await page.locator('td[data-label="Reference"] a').click();
  await waitForHeading(page, 'Operation Settled');
  const entries = [{ height: 2, block_time: '2027-01-01T00:00:00Z', amount: '1234.50' }];
  const json = { ...await fetchJson('/v1/validators/2/rewards'), accrued_reward: '0.00', ended: true, entries };
  await page.route('/v1/validators/2/rewards*', (request) => request.fulfill({ json }));
  await page.goto('/#/validator?index=2');
  await waitForHeading(page, 'Validator #2 Replaced');
  assert.deepEqual([await readField(page, 'Next payment'), await readColumn(page, 'Reward')], ['None', ['1,234.50']]);
});

test('a proposed value of 0 is shown', async (context) => {
  const page = await openPage(context, 'account?account=deposit/2', { baseURL });
  await page.route('/v1/members/*/outcome*', async (request) => {
    const json = await (await request.fetch()).json();
    json.receipt.operation = { kind: 'create-proposal', proposal: { kind: 'set-parameter', parameter: 'mass_restart_percent' } };
    await request.fulfill({ json });
  });
  await page.locator('td[data-label="Reference"] a').click();
  await waitForHeading(page, 'Operation Settled');
  assert.equal(await readField(page, 'Value'), '0');
});

test('a search by the payee says that an ID belongs to the payer', async (context) => {
  const page = await openPage(context, 'search?query=member1%20paid-by-another', { baseURL });
  await page.getByText('search with the paying member').waitFor();
  assert.equal(await page.getByText('pending').count(), 0);
});

test('search offers both the block and the member of one number', async (context) => {
  const page = await openPage(context, 'search?query=3', { baseURL });
  for (const name of ['Member 3', 'Block 3']) {
    await page.locator('main').getByRole('link', { name }).click();
    await waitForHeading(page, name);
    await page.goBack();
  }
  await submitField(page, 'Search', 'member 3');
  await waitForHeading(page, 'Member 3');
});

test('the overview of a stall has a rate of 0, and names the phases and the late member', async (context) => {
  const page = await openPage(context, '', { baseURL: process.env.MARROW_STALLED_NODE });
  await page.getByText(/50% of the stake were late.* member2/).waitFor();
  assert.equal((await readColumn(page, 'Validator'))[0], '#2 member2');
  assert.ok((await readColumn(page, 'Phase')).includes('Justifying votes'));
  await checkLayout(page, 'stalled-overview-wide');

  const [status, list] = await Promise.all(['/v1/status', '/v1/blocks'].map(fetchJson));
  status.time = new Date(Date.parse(list.blocks[0].block_time) + 5 * status.slot_ms).toISOString();
  for (const block of list.blocks) block.counts = { settled_count: 1000, rejected_count: 0 };
  const mocks = { '/v1/status': { json: status }, '/v1/blocks*': { json: list } };
  const loadedPage = await openPage(context, '', { baseURL, mocks });
  assert.equal(await readField(loadedPage, 'Settled per second, last 1.6 s'), '0.00');
  await loadedPage.getByText(/Mean: [1-9][\d,]+\/s/).waitFor();
});
