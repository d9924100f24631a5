// Set MARROW_SCREENSHOTS to a directory to keep a screenshot of every page.
import assert from 'node:assert/strict';
import { readFileSync, writeFileSync } from 'node:fs';
import { before, test } from 'node:test';
import {
  checkLayout, devnet, downloadFile, followLink, openPage, readColumn, readField, resolvePath, runProgram, submitField, verifyDownload, waitForHeading,
} from './fixtures.js';

const MAX_ROUND = 2n ** 64n - 1n;
const MARKUP_ID = '<b>id</b> ?#&/%2F';
const MARKUP_MEMO = '<img src=x onerror="document.title=1"><script>1</script> =SUM(A1:A9) &amp;';
const BULK_IDS = Array.from({ length: 320 }, (_, index) => `bulk-${index}`);
const PHONE_VIEWPORT = { width: 360, height: 720 };
const LONG_NAME = 'w'.repeat(32);

const fetchJson = async (path) => (await fetch(devnet.nodes[0].api + path)).json();
const forkReport = JSON.parse(readFileSync(new URL('../../../../verify/testdata/fork-report.json', import.meta.url)));

function submitVotes(validator, ...links) {
  const paths = links.map(([source, target, hashByte], index) => {
    const path = resolvePath(`vote-${validator}-${index}.json`);
    writeFileSync(path, runProgram('marrow-lab', 'sign-vote', '--home', devnet.nodes[validator].home,
      `--source-round=${source}`, `--target-round=${target}`, `--target-hash=${hashByte.repeat(32)}`));
    return path;
  });
  runProgram('marrow', 'evidence', 'submit', ...paths);
}

before(() => {
  submitVotes(4, [MAX_ROUND - 2n, MAX_ROUND - 1n, 'aa'], [0, MAX_ROUND, 'bb']);
  submitVotes(5, [4_000_000_000, 4_000_000_002, 'aa'], [4_000_000_000, 4_000_000_002, 'bb']);
  const keyFlag = `--key=${devnet.members[2].key}`;
  // Blocks that are smaller and larger than a page.
  for (const ids of [BULK_IDS.slice(0, 30), BULK_IDS.slice(30, 60), BULK_IDS.slice(60)]) {
    writeFileSync(resolvePath('bulk.csv'), ['id,to,amount', ...ids.map((id) => `${id},member3/7,1.00`)].join('\n'));
    runProgram('marrow', 'pay', 'bulk.csv', keyFlag);
  }
  runProgram('marrow', 'validator', 'withdraw', '2', keyFlag, '--amount=1234.50', '--id=withdrawal');
  runProgram('marrow', 'transfer', keyFlag, '--to=member3/7', '--amount=1234.50', '--id', MARKUP_ID, '--memo', MARKUP_MEMO);
  assert.throws(() => runProgram('marrow', 'transfer', keyFlag, '--to=member3', '--amount=184467440737095516.15', '--id=overdraft'), { status: 1 });
});

test('the overview follows finality and shows throughput', async (context) => {
  const page = await openPage(context, '');
  const height = Number(await readField(page, 'Finalized height'));
  assert.equal(await readField(page, 'State'), 'Active');
  await page.getByText(/Mean: (?!0\.00)/).waitFor();
  await page.locator('td[data-label="Height"]').getByText(`${height + 2}`, { exact: true }).waitFor();
  assert.ok(Number(await readField(page, 'Finalized height')) > height);
});

test('markup in a memo or an ID stays text, and the downloaded receipt verifies', async (context) => {
  const page = await openPage(context, 'account?account=member3/7');
  assert.equal(await readField(page, 'Balance'), (await fetchJson('/v1/accounts/member3/7')).balance.replace(/\B(?=(\d{3})+\.)/g, ','));
  assert.equal((await readColumn(page, 'Memo')).at(-1), MARKUP_MEMO);
  assert.equal((await readColumn(page, 'Amount')).at(-1), '+1,234.50');
  await page.getByRole('link', { name: MARKUP_ID }).click();
  await waitForHeading(page, 'Transfer Settled');
  assert.deepEqual([await readField(page, 'ID'), await readField(page, 'Memo')], [MARKUP_ID, MARKUP_MEMO]);
  assert.equal(await page.locator('main :is(img, script, b)').count(), 0);
  await assert.rejects(page.evaluate(() => { document.body.innerHTML = '<b></b>'; }), /TrustedHTML/);
  await verifyDownload(page, 'Download receipt');
});

test('the pages of an account hold each entry once, in both directions', async (context) => {
  const page = await openPage(context, 'account?account=member3/7');
  await waitForHeading(page, 'Account member3/7');
  for (const [name, method] of [['Older', 'unshift'], ['Newer', 'push']]) {
    const ids = await readColumn(page, 'Reference');
    while (await page.getByRole('link', { name }).count() > 0) {
      await followLink(page, name);
      ids[method](...await readColumn(page, 'Reference'));
    }
    assert.deepEqual(ids, [...BULK_IDS, MARKUP_ID]);
  }
});

test('an account shows times, takes a date range and downloads it', async (context) => {
  const page = await openPage(context, 'account?account=member3/7');
  const balance = await readField(page, 'Balance');
  const [, date] = (await readColumn(page, 'Time')).at(-1).match(/^(\S+) \d\d:\d\d:\d\d UTC$/);
  const addDays = (dayCount) => new Date(Date.parse(date) + dayCount * 86_400_000).toISOString().slice(0, 10);
  await page.getByLabel('First day').fill(addDays(-3));
  await submitField(page, 'Last day (UTC)', addDays(-2));
  await page.getByText('No entries.').waitFor();
  assert.equal(await readField(page, 'Closing balance'), await readField(page, 'Opening balance'));
  await submitField(page, 'Last day (UTC)', addDays(1));
  assert.equal(await readField(page, 'Closing balance so far'), balance);
  const expected = runProgram('marrow', 'statement', 'member3/7', '--csv', '--from', addDays(-3), '--to', addDays(2));
  assert.equal(readFileSync(await downloadFile(page, 'Download CSV'), 'utf8'), expected);
});

test('refreshes do not disturb a date that is typed key by key', async (context) => {
  const page = await openPage(context, 'account?account=member3/7', { locale: 'en-US' });
  await page.getByLabel('First day').focus();
  for (const keys of ['031', '520', '24']) {
    await page.keyboard.type(keys);
    const height = await readField(page, 'At block');
    await page.locator('[data-key="At block"] dd', { hasNotText: new RegExp(`^${height}$`) }).waitFor();
  }
  assert.equal(await page.getByLabel('First day').inputValue(), '2024-03-15');
});

test('a failed refresh keeps the page and its form', async (context) => {
  const page = await openPage(context, 'account?account=member3/7');
  await page.getByLabel('First day').fill('2024-03-15');
  await page.route('/v1/entries*', (request) => request.abort());
  await page.getByText('This page is out of date').waitFor();
  assert.equal((await readColumn(page, 'Reference')).at(-1), MARKUP_ID);
  await checkLayout(page, 'failed-refresh');
  await page.unrouteAll();
  await page.getByText('This page is out of date').waitFor({ state: 'detached' });
  assert.equal(await page.locator(':focus').inputValue(), '2024-03-15');
});

test('the download uses the typed dates, and invalid dates keep the form', async (context) => {
  const page = await openPage(context, 'account?account=member3/7&from=2020-02-30');
  await page.getByText('"2020-02-30" is not a date').waitFor();
  await page.getByLabel('First day').fill('2020-01-05');
  await submitField(page, 'Last day (UTC)', '2020-01-04');
  await page.getByText('The first day, 2020-01-05, is after the last day, 2020-01-04.').waitFor();
  await checkLayout(page, 'swapped-dates');
  await page.getByLabel('Last day').fill('2020-01-06');
  const expected = runProgram('marrow', 'statement', 'member3/7', '--csv', '--from=2020-01-05', '--to=2020-01-07');
  assert.equal(readFileSync(await downloadFile(page, 'Download CSV'), 'utf8'), expected);
});

/** A notice of a short stall would move the content, and the browser would adjust the scroll position to it. */
async function openWithoutNotices(context, route) {
  const page = await openPage(context, route);
  await page.locator('#notices').evaluate((notices) => notices.toggleAttribute('hidden', true));
  return page;
}

test('paging keeps the scroll position', async (context) => {
  const page = await openWithoutNotices(context, 'account?account=member3/7');
  await followLink(page, 'Older');
  await page.getByRole('link', { name: 'Older' }).scrollIntoViewIfNeeded();
  const expectedY = await page.evaluate(() => scrollY);
  await followLink(page, 'Older');
  assert.ok(expectedY > 0);
  assert.equal(await page.evaluate(() => scrollY), expectedY);
});

test('open pages follow new blocks and keep the focus', async (context) => {
  const pay = (id) => runProgram('marrow', 'transfer', `--key=${devnet.members[2].key}`, '--to=member3/8', '--amount=1', '--id', id);
  pay('live-1');
  const [account, transfer, blocks] = await Promise.all(
    ['account?account=member3/8', 'transfer?member=member2&id=live-2', 'blocks'].map((route) => openPage(context, route)));
  await waitForHeading(transfer, 'Transfer Unknown');
  await account.getByRole('link', { name: 'live-1' }).focus();
  await blocks.locator('tbody a').first().focus();
  const focusedHeight = await blocks.locator(':focus').textContent();
  pay('live-2');
  await blocks.getByRole('link', { name: `${Number(focusedHeight) + 1}`, exact: true }).last().waitFor();
  await account.getByRole('link', { name: 'live-2' }).waitFor();
  await waitForHeading(transfer, 'Transfer Settled');
  assert.deepEqual([await account.locator(':focus').textContent(), await blocks.locator(':focus').textContent()], ['live-1', focusedHeight]);
});

test('every link of an entry shows keyboard focus', async (context) => {
  const page = await openPage(context, 'account?account=member3/7');
  const row = page.locator('tbody tr').first();
  const unfocusedImage = await row.screenshot();
  await page.keyboard.press('Tab');
  for (const link of await row.getByRole('link').all()) {
    await link.focus();
    assert.ok(!unfocusedImage.equals(await row.screenshot()), `${await link.textContent()} has no focus outline`);
  }
});

test('Back keeps the scroll position', async (context) => {
  const page = await openWithoutNotices(context, 'account?account=member3/7');
  const link = page.getByRole('link', { name: BULK_IDS.at(-1) });
  await link.scrollIntoViewIfNeeded();
  const expectedY = await page.evaluate(() => scrollY);
  await link.click();
  await waitForHeading(page, 'Transfer Settled');
  await page.goBack();
  await waitForHeading(page, 'Account member3/7');
  assert.ok(expectedY > 0);
  assert.equal(await page.evaluate(() => scrollY), expectedY);
});

test('a member lists its validators, which show rewards and payout times', async (context) => {
  const page = await openPage(context, 'transfer?member=member2&id=withdrawal');
  assert.equal(await readField(page, 'Amount'), '1,234.50');
  await page.getByRole('link', { name: 'member2' }).click();
  await page.getByRole('link', { name: '#2' }).click();
  assert.match(await readField(page, 'Accrued'), /^[\d,]+\.\d\d$/);
  const [, payoutTime] = (await readColumn(page, 'Payout'))[0].match(/^about (.*)$/);
  assert.equal(Math.round((Date.parse(payoutTime) - Date.now()) / 3_600_000), 4);
});

test('proposals are listed with their approvals', async (context) => {
  runProgram('marrow', 'proposal', 'create', 'approve-stake', '--member=member3', '--amount=123456.78', '--id=stake', `--key=${devnet.members[2].key}`);
  const page = await openPage(context, 'proposals', { viewport: PHONE_VIEWPORT });
  await page.getByRole('link', { name: '1: Approve-stake member3' }).click();
  await waitForHeading(page, 'Proposal 1 Open');
  assert.equal(await readField(page, 'Value'), '123,456.78');
  assert.deepEqual(await page.locator('.names a').allTextContents(), ['member2']);
  await checkLayout(page, 'proposals');
  await submitField(page, 'Search', 'member2 stake');
  await waitForHeading(page, 'Operation Settled');
  assert.equal(await readField(page, 'Value'), '123,456.78');
});

test('a block lists its rejected transfers', async (context) => {
  const { receipt } = await fetchJson('/v1/members/member2/outcome?id=overdraft');
  const page = await openPage(context, `block?height=${receipt.height}`, { viewport: PHONE_VIEWPORT });
  const row = page.locator('tr', { hasText: 'overdraft' }).filter({ hasText: 'member2/0' }).filter({ hasText: 'member3/0' });
  assert.equal(await row.locator('[data-label="Reason"]').textContent(), 'Insufficient funds');
  await checkLayout(page, 'rejected');
});

test('a stall names the missing members, and a stopped validator is not active', async (context) => {
  const page = await openPage(context, 'validators', { baseURL: process.env.MARROW_STALLED_NODE });
  await page.getByText('Missing: member2, validator #2, stake 20,000.00 (50%)').waitFor();
  await waitForHeading(page, 'Validators');
  assert.deepEqual(await readColumn(page, 'Status'), ['Not voting', 'Active', 'Active']);
  assert.deepEqual([(await readColumn(page, 'Participation'))[0], await readField(page, 'Voting stake')], ['Not voting', '50%']);
  await checkLayout(page, 'stall');
});

test('a block whose time is ahead is not shown as new', async (context) => {
  const page = await openPage(context, '');
  const status = await (await fetch(`${process.env.MARROW_STALLED_NODE}/v1/status`)).json();
  await page.route('/v1/status', (request) => request.fulfill({ json: { ...status, time: '2020-01-01T00:00:00Z' } }));
  await page.getByText('Dated ahead').waitFor();
});

test('a stall is shown after a request has timed out', async (context) => {
  const page = await openPage(context, '');
  await waitForHeading(page, 'Overview');
  await page.route('/v1/blocks*', () => {});
  await page.getByText('Its refresh has failed').waitFor();
  await page.unrouteAll();
  const stalledStatus = await (await fetch(`${process.env.MARROW_STALLED_NODE}/v1/status`)).json();
  await page.route('/v1/status', (request) => request.fulfill({ json: stalledStatus }));
  await page.getByText('Finality has stalled').waitFor();
});

test('a node that a real fork has halted shows its report, and disputes its answers', async (context) => {
  const { MARROW_FORKED_NODE: baseURL, MARROW_FORKED_GENESIS: genesis } = process.env;
  const page = await openPage(context, 'transfer?member=member0&id=forked', { baseURL, viewport: PHONE_VIEWPORT });
  await waitForHeading(page, 'Transfer Disputed');
  await page.getByRole('link', { name: 'member1/0' }).click();
  await waitForHeading(page, 'Account member1/0');
  await page.getByText('This page is disputed').waitFor();
  await checkLayout(page, 'disputed-account');
  await page.getByRole('link', { name: 'Open the fork report' }).click();
  assert.equal(await readField(page, 'Share of stake'), '100%');
  await verifyDownload(page, 'Download fork report', '--genesis', genesis);
  await checkLayout(page, 'real-fork');
  for (const command of [['receipt', 'member0', 'forked'], ['statement', 'member0/*'], ['balance', 'member0/*'], ['block', 'latest']]) {
    assert.throws(() => runProgram('marrow', ...command, '--node', baseURL, '--genesis', genesis), { status: 3, stdout: /DISPUTED/ });
  }
});

test('long names hide no column on a phone', async (context) => {
  const mocks = {};
  for (const path of ['/v1/validators', '/v1/members', '/v1/penalties']) {
    mocks[path] = { json: JSON.parse(JSON.stringify(await fetchJson(path)).replaceAll('member4', LONG_NAME)) };
  }
  for (const route of ['validators', 'members', 'penalties']) {
    const page = await openPage(context, route, { viewport: PHONE_VIEWPORT, mocks });
    await page.getByText(LONG_NAME).waitFor();
    await checkLayout(page, `long-${route}`);
  }
});

test('search finds each kind of object, and explains a miss', async (context) => {
  const page = await openPage(context, '');
  for (const [query, expectedHeading] of [
    ['0', 'Block 0'], ['999999999', 'Not found'], ['#2', 'Validator #2'], ['#77', 'Unknown validator'],
    ['Member3', 'Member member3'], ['mem', 'Accounts by member'], ['deposit/0', 'Account deposit/0'], ['nobody/0', 'Unknown account'],
    ['membr0 invoice-1', 'Unknown member'], ['member3/*', 'All accounts of member3'],
    ['Block  5', 'Block 5'], [' member2 \u00a0 withdrawal ', 'Several results'], [' member2 withdrawal', 'Operation Settled'], ['validator 1', 'Validator #1'],
    ['<i>', 'No result'], ['member2 missing', 'Transfer Unknown'], ['member2 overdraft', 'Transfer Rejected'],
  ]) {
    await submitField(page, 'Search', query);
    await waitForHeading(page, expectedHeading);
  }
  assert.deepEqual([await readField(page, 'Amount'), await readField(page, 'Reason')], ['184,467,440,737,095,516.15', 'Insufficient funds']);
});

test('a penalty has a drawing with exact rounds, and evidence that verifies', async (context) => {
  for (const [index, name, expectedRounds] of [
    [4, /^Surround vote/, [0, MAX_ROUND - 2n, MAX_ROUND - 1n, MAX_ROUND]],
    [5, /^Double vote/, [4_000_000_000, 4_000_000_002]],
  ]) {
    const page = await openPage(context, `penalty?index=${index}`);
    await page.getByRole('img', { name }).waitFor();
    const rounds = await page.locator('svg .round').allTextContents();
    // The widest vote also surrounds the validator's real votes, and the node may cite any of them.
    assert.deepEqual([rounds.length, rounds[0], rounds.at(-1)], [expectedRounds.length, `${expectedRounds[0]}`, `${expectedRounds.at(-1)}`]);
    await verifyDownload(page, 'Download evidence');
  }
});

test('1,000 validators can be paged, sorted and filtered', async (context) => {
  const list = await fetchJson('/v1/validators');
  const validators = Array.from({ length: 1000 }, (_, index) => (
    { ...list.validators[0], index, member: `firm${index}`, stake: `${index + 1}.00`, participation: index === 321 ? 0.25 : 1 }));
  const page = await openPage(context, 'validators', { mocks: { '/v1/validators': { json: { ...list, validators, total_stake: '500500.00' } } } });
  const waitForFirstRow = (member) => page.locator('tbody tr').first().getByText(member, { exact: true }).waitFor();
  await waitForFirstRow('firm999');
  await page.getByRole('link', { name: 'Next' }).click();
  await waitForFirstRow('firm949');
  await page.getByLabel('Sort order').press('ArrowDown');
  await waitForFirstRow('firm321');
  assert.equal(await page.locator('select:focus').inputValue(), 'participation');
  assert.deepEqual((await readColumn(page, 'Participation')).slice(0, 2), ['25%', '100%']);
  await submitField(page, 'Member, #index or status', '#640');
  await waitForFirstRow('firm640');
  assert.deepEqual(await readColumn(page, 'Share'), ['0.128%']);
});

test('a halted node links to its fork report, whose drawing separates adjacent 64-bit rounds', async (context) => {
  const report = structuredClone(forkReport);
  const { first, second } = report.evidence[0];
  const rounds = [3n, 2n, 1n, 0n].map((offset) => `${MAX_ROUND - offset}`);
  [second.link.source.round, first.link.source.round, first.link.target.round, second.link.target.round] = rounds;
  const status = { ...await fetchJson('/v1/status'), state: 'halted', ready: false };
  const page = await openPage(context, '', { mocks: { '/v1/status': { json: status }, '/v1/fork-report': { json: report } } });
  await page.getByRole('link', { name: 'Open the fork report' }).click();
  await page.getByRole('img', { name: 'Vote B surrounds vote A' }).waitFor();
  assert.deepEqual(await page.locator('svg .round').allTextContents(), rounds);
  assert.equal(await readField(page, 'Fork height'), `${report.height}`);
});

test('the page reports a recovering or unreachable node, and resumes by itself', async (context) => {
  const status = { ...await fetchJson('/v1/status'), state: 'recovering', ready: false, waiting_reason: 'no reply from validators 1, 2' };
  const mocks = { '/v1/status': { json: status }, '/v1/blocks*': { status: 503, json: { code: 'recovering' } } };
  const page = await openPage(context, '', { mocks });
  await page.getByText(status.waiting_reason).waitFor();
  assert.equal(await readField(page, 'State'), 'Recovering');
  await page.route('/v1/**', (request) => request.abort());
  await page.getByText('The node does not answer').waitFor();
  await page.unrouteAll();
  await page.getByText('Latest blocks').waitFor();
  await page.locator('#notices .notice, #refresh-error .notice').first().waitFor({ state: 'detached' });
});

test('the overview names whom a waiting network needs', async (context) => {
  const describeRemedy = (index) =>
    ({ missing_stake_ratio: 0.2, validators: [{ index, member: `member${index}`, stake: '1.00', stake_ratio: 0.25 }] });
  const fencing = {
    standing: 'candidate', digest_store: 'postgresql', digest_store_error: 'connection refused',
    registered_stake_ratio: 0.3, candidate_stake_ratio: 0.45, persistent_stake_ratio: 0.55,
    wait: { majority: { ...describeRemedy(1), alternative_count: 2 }, mass_restart: describeRemedy(3) },
  };
  const page = await openPage(context, '', { mocks: { '/v1/status': { json: { ...await fetchJson('/v1/status'), fencing } } } });
  await page.getByText('2 smaller validators can replace these.').waitFor();
  for (const [title, member] of [['Validators that can return', 'member3'], ['Validators that can confirm', 'member1']]) {
    await page.locator('.card', { hasText: title }).getByRole('link', { name: member }).waitFor();
  }
  assert.equal(await readField(page, 'Digest store'), 'PostgreSQL, failing');
  assert.match(await readField(page, 'Registered stake'), /^30/);
  assert.match(await readField(page, 'Stake with a persistent store'), /^55/);
});

test('a protected node asks for its token', async (context) => {
  const token = readFileSync(process.env.MARROW_TOKEN_FILE, 'utf8');
  const page = await openPage(context, 'member?name=member3', { baseURL: devnet.nodes[3].api });
  await submitField(page, 'API token', 'wrong-token');
  await page.getByText('The node refused that token').waitFor();
  await submitField(page, 'API token', token);
  await waitForHeading(page, 'Member member3');
  assert.ok(!page.url().includes(token));
});

for (const width of [1280, 360]) {
  test(`every page fits a width of ${width} pixels`, async (context) => {
    const page = await openPage(context, '', { viewport: { width, height: 720 }, mocks: { '/v1/fork-report': { json: forkReport } } });
    for (const [route, heading] of Object.entries({
      overview: 'Overview', blocks: 'Finalized blocks', 'block?height=1': 'Block 1',
      validators: 'Validators', 'validator?index=4': 'Validator #4', members: 'Accounts by member',
      'member?name=member3': 'Member member3', 'account?account=member2': 'Account member2/0',
      'validator?index=2': 'Validator #2', 'transfer?member=member2&id=withdrawal': 'Operation',
      'transfer?member=member2&id=overdraft': 'Transfer', penalties: 'Penalties', 'penalty?index=4': 'Penalty of validator #4',
      fork: 'Fork report', 'search?query=!': 'No result', missing: 'Page not found',
    })) {
      await page.goto(`/#/${route}`);
      await waitForHeading(page, heading);
      await checkLayout(page, `${route}-${width}`);
    }
  });
}
