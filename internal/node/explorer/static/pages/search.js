import { fetchDocument, ignoreProblems } from '../api.js';
import { buildRoute, renderCard, renderCode, renderFields, renderLink, renderTitle, renderUserText } from '../components.js';
import { createElement } from '../dom.js';
import { formatName } from '../format.js';

const NUMBERED_PAGES = [
  { page: 'block', parameter: 'height', pattern: /^(?:(?:block|height)\s+#?)?(\d[\d,]*)$/ },
  { page: 'validator', parameter: 'index', pattern: /^(?:validator\s+#?|#\s*)(\d+)$/ },
  { page: 'proposal', parameter: 'number', pattern: /^proposal\s+#?(\d+)$/ },
];

/** Returns every [page, parameters, label] that `query` can mean. A member can be named "42" or "block". */
function listMatches(query, memberNames) {
  const lowercaseQuery = query.trim().toLowerCase();
  const matches = NUMBERED_PAGES.flatMap(({ page, parameter, pattern }) => {
    const digits = lowercaseQuery.match(pattern)?.[1];
    const number = digits && String(BigInt(digits.replaceAll(',', '')));
    return number ? [[page, { [parameter]: number }, `${formatName(page)} ${number}`]] : [];
  });
  const [, account] = lowercaseQuery.match(/^(?:account\s+)?([^\s/]+\/(?:\d+|\*))$/) ?? [];
  if (account) matches.push(['account', { account }, `Account ${account}`]);
  const name = lowercaseQuery.replace(/^member\s+/, '');
  if (memberNames.includes(name)) matches.push(['member', { name }, `Member ${name}`]);
  // Spaces are part of an ID, so everything after the first one counts.
  const [, payer, id] = query.match(/^\s*([\w.-]+)\s(.+)$/s) ?? [];
  const member = payer?.toLowerCase();
  if (id?.trim() && (matches.length === 0 || memberNames.includes(member))) {
    for (const candidate of new Set([id, id.trim()])) {
      matches.push(['transfer', { member, id: candidate }, ['Transfer "', renderUserText(candidate), `" of member ${member}`]]);
    }
  }
  if (matches.length === 0 && memberNames.some((candidate) => candidate.includes(name))) {
    matches.push(['members', { filter: name }]);
  }
  return matches;
}

/** Drops the ID without its outer spaces if the ID as typed has an outcome. */
async function preferExactID(matches) {
  const [exact, trimmed] = matches.filter(([page]) => page === 'transfer');
  if (!trimmed) return matches;
  const { member, id } = exact[1];
  const lookup = await fetchDocument(['members', member, 'outcome'], { id }).catch(ignoreProblems('unknown_member', 'invalid_request'));
  return lookup?.receipt ? matches.filter((match) => match !== trimmed) : matches;
}

export async function renderSearch({ query = '' }) {
  const { members } = await fetchDocument(['members']);
  const matches = await preferExactID(listMatches(query, members.map(({ name }) => name)));
  if (matches.length === 1) {
    location.replace(buildRoute(...matches[0]));
    return renderTitle('Searching');
  }
  if (matches.length > 1) {
    const links = matches.map((match) => createElement('p', {}, renderLink(...match)));
    return [renderTitle('Several results'), renderCard('', links)];
  }
  return [
    renderTitle('No result'),
    renderCard('What you can search for', renderFields({
      Block: ['Its height: ', renderCode('42'), ' or ', renderCode('block 42')],
      Validator: ['Its index: ', renderCode('#3'), ' or ', renderCode('validator 3')],
      Proposal: ['Its number: ', renderCode('proposal 7')],
      Member: ['Its name, or a part of it: ', renderCode('acme')],
      Account: ['Its member and number: ', renderCode('acme/17'), ', or ', renderCode('acme/*'), ' for all'],
      Transfer: ['The paying member, a space and the ID: ', renderCode('acme invoice-1')],
    })),
  ];
}
