// The payment hubs of two members, with only HTTP: node hub.mjs TOKEN_FILE PAYER_URL PAYEE_URL [OUTPUT_DIRECTORY]
// They pay, accept, reject, recall, return and reconcile in ISO 20022. The directory gets every XML answer.
import assert from 'node:assert/strict';
import { readFileSync, writeFileSync } from 'node:fs';

const [tokenFile, payerUrl, payeeUrl, outputDirectory] = process.argv.slice(2);
const headers = { Authorization: `Bearer ${readFileSync(tokenFile, 'utf8').trim()}` };
const runId = Date.now().toString(36), startTime = new Date(Date.now() - 60_000);
const findAll = (xml, name) => [...xml.matchAll(new RegExp(`<${name}(?: [^>]*)?>(.*?)</${name}>`, 'gs'))].map((match) => match[1]);
const findText = (xml, name) => findAll(xml, name)[0];
const parseCents = (amount) => Math.round(Number(amount) * 100);
let answerCount = 0;

// Every request is safe to repeat, so a hub repeats each one until it has an answer. After a load balancer's 502 or 504, it may have paid.
async function callGateway(hub, path, body) {
  for (;; await new Promise((resolve) => setTimeout(resolve, 500))) {
    const response = await fetch(hub.url + path, { method: body ? 'POST' : 'GET', headers, body }).catch(() => null);
    const text = await response?.text().catch(() => undefined);
    if (text === undefined || [202, 408, 429].includes(response.status) || response.status >= 500) continue;
    assert(response.ok, text);
    if (outputDirectory && text.startsWith('<')) writeFileSync(`${outputDirectory}/${++answerCount}.xml`, text);
    return { text, cursor: response.headers.get('Marrow-Cursor') };
  }
}

async function sendMessage(hub, name, root, content, expectedStatus) {
  const message = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:${name}"><${root}>${content}</${root}></Document>`;
  const { text } = await callGateway(hub, '/v1/payments', message);
  assert.equal(findText(text, 'TxSts'), expectedStatus, text);
  console.log(`${hub.account} sent ${name}: ${expectedStatus}`);
}

// A real hub stores the cursor in the same database transaction as its bookings.
async function receiveMessage(hub, root) {
  const { text, cursor } = await callGateway(hub, `/v1/inbox?format=xml&wait=20s&cursor=${hub.cursor}`);
  hub.cursor = cursor;
  return text.includes(`<${root}>`) && text.includes(runId) ? text : receiveMessage(hub, root);
}

async function connectHub(url) {
  const hub = { url, bookings: [] };
  hub.account = JSON.parse((await callGateway(hub, '/v1/balances')).text).balances[0].account;
  hub.cursor = JSON.parse((await callGateway(hub, '/v1/inbox?cursor=latest')).text).next_cursor;
  return hub;
}

const [payer, payee] = await Promise.all([connectHub(payerUrl), connectHub(payeeUrl)]);
const formatHeader = (id, rest = '') => `<GrpHdr><MsgId>${id}</MsgId><CreDtTm>${new Date().toISOString()}</CreDtTm>${rest}</GrpHdr>`;
const settlement = '<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>', bank = '<FinInstnId><Othr><Id>NOTPROVIDED</Id></Othr></FinInstnId>';
const formatAccount = (hub) => `<Id><Othr><Id>${hub.account}</Id></Othr></Id>`;
const quoteOriginal = (xml) => `<OrgnlGrpInf><OrgnlMsgId>${findText(xml, 'OrgnlMsgId') ?? findText(xml, 'MsgId')}</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>`;

function sendPayment(id, amount, creditor, isInstant) {
  const type = isInstant ? '<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>' : '';
  return sendMessage(payer, 'pacs.008.001.08', 'FIToFICstmrCdtTrf', `${formatHeader(id, settlement)}<CdtTrfTxInf><PmtId><EndToEndId>${id}</EndToEndId></PmtId>${type}
    <IntrBkSttlmAmt Ccy="EUR">${amount}</IntrBkSttlmAmt><AccptncDtTm>${new Date().toISOString()}</AccptncDtTm><ChrgBr>SLEV</ChrgBr>
    <Dbtr><Nm>Ann</Nm></Dbtr><DbtrAcct>${formatAccount(payer)}</DbtrAcct><DbtrAgt>${bank}</DbtrAgt>
    <CdtrAgt>${bank}</CdtrAgt><Cdtr><Nm>${creditor}</Nm></Cdtr><CdtrAcct>${formatAccount(payee)}</CdtrAcct></CdtTrfTxInf>`, isInstant ? 'ACSP' : 'ACSC');
}

// Two instant payments. The payee accepts the one for its customer Bob, and the payer learns both outcomes.
for (const [id, amount, creditor] of [[`${runId}-1`, '20.00', 'Bob'], [`${runId}-2`, '30.00', 'Nobody']]) {
  await sendPayment(id, amount, creditor, true);
  const hold = await receiveMessage(payee, 'FIToFICstmrCdtTrf'), isCustomer = findText(findText(hold, 'Cdtr'), 'Nm') === 'Bob';
  const answer = isCustomer ? '<TxSts>ACCP</TxSts>' : '<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>';
  await sendMessage(payee, 'pacs.002.001.10', 'FIToFIPmtStsRpt', `${formatHeader(`${id}-answer`)}<TxInfAndSts>${quoteOriginal(hold)}${answer}</TxInfAndSts>`, isCustomer ? 'ACSC' : 'RJCT');
  if (isCustomer) payee.bookings.push(parseCents(findText(hold, 'IntrBkSttlmAmt')));
  const outcome = await receiveMessage(payer, 'FIToFIPmtStsRpt');
  if (findText(outcome, 'TxSts') === 'ACSC') payer.bookings.push(-parseCents(amount));
  else assert.equal(findText(findText(outcome, 'StsRsnInf'), 'Cd'), 'AC04');
}

// A plain payment, which the payer recalls, and of which the payee returns a part.
const id = `${runId}-3`, reference = `<OrgnlEndToEndId>${id}</OrgnlEndToEndId>`;
await sendPayment(id, '100.00', 'Bob', false);
payer.bookings.push(-100_00);
payee.bookings.push(parseCents(findText(await receiveMessage(payee, 'FIToFICstmrCdtTrf'), 'IntrBkSttlmAmt')));
await sendMessage(payer, 'pacs.028.001.03', 'FIToFIPmtStsReq', `${formatHeader(`${id}-status`)}<TxInf>${reference}</TxInf>`, 'ACSC');
await sendMessage(payer, 'camt.056.001.08', 'FIToFIPmtCxlReq', `<Assgnmt><Id>${id}-recall</Id></Assgnmt><Undrlyg><TxInf>${reference}<CxlRsnInf><Rsn><Cd>DUPL</Cd></Rsn></CxlRsnInf></TxInf></Undrlyg>`, 'ACSC');
const recall = await receiveMessage(payee, 'FIToFIPmtCxlReq');
await sendMessage(payee, 'pacs.004.001.10', 'PmtRtr', `${formatHeader(`${id}-return`, settlement)}<TxInf><RtrId>${id}-return</RtrId>${quoteOriginal(recall)}${reference}
  <RtrdIntrBkSttlmAmt Ccy="EUR">95.00</RtrdIntrBkSttlmAmt><RtrRsnInf><Rsn><Cd>FOCR</Cd></Rsn></RtrRsnInf></TxInf>`, 'ACSC');
payee.bookings.push(-95_00);
payer.bookings.push(parseCents(findText(await receiveMessage(payer, 'PmtRtr'), 'RtrdIntrBkSttlmAmt')));

// The statement has exactly the bookings of this run, and its entries explain its balances. A date would be one of the gateway's time zone.
const parseEntry = (xml) => parseCents(findText(xml, 'Amt')) * (findText(xml, 'CdtDbtInd') === 'DBIT' ? -1 : 1);
for (const hub of [payer, payee]) {
  for (const format of ['camt.052', 'camt.053', 'camt.054']) {
    const { text } = await callGateway(hub, `/v1/statement?format=${format}&account=${hub.account}&from=${startTime.toISOString()}`);
    const entries = findAll(text, 'Ntry'), [opening, closing] = findAll(text, 'Bal').map(parseEntry);
    assert.deepEqual(entries.filter((entry) => entry.includes(runId)).map(parseEntry), hub.bookings);
    if (format !== 'camt.054') assert.equal(entries.map(parseEntry).reduce((sum, cents) => sum + cents, opening), closing);
  }
  console.log(`${hub.account} reconciled: ${hub.bookings.map((cents) => (cents / 100).toFixed(2)).join(', ')}`);
}
