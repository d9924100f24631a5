// Registered stake, and whom a network without enough of it needs, as the overview shows them.
import { renderCard, renderColumns, renderMemberLink, renderNote, renderTable, renderValidatorLink } from './components.js';
import { formatName, formatPercent } from './format.js';

const STORE_NAMES = { tmpfs: 'tmpfs', directory: 'Directory', postgresql: 'PostgreSQL' };

export const listFencingFields = ({ fencing }) => fencing && {
  Standing: fencing.standing && formatName(fencing.standing),
  'Digest store': STORE_NAMES[fencing.digest_store] + (fencing.digest_store_error ? ', failing' : ''),
  'Registered stake': formatPercent(fencing.registered_stake_ratio),
  'Stake with a persistent store': formatPercent(fencing.persistent_stake_ratio),
};

function renderRemedy(title, { missing_stake_ratio: ratio, validators = [], alternative_count: alternativeCount }) {
  return validators.length > 0 && renderCard(title, renderTable(validators, [
    ['Validator', ({ index, member }) => [renderValidatorLink(index), ' ', renderMemberLink(member)]],
    ['Stake', (validator) => formatPercent(validator.stake_ratio), 'number'],
  ]), renderNote(`${formatPercent(ratio)} of the stake is missing.`,
    alternativeCount > 0 && ` ${alternativeCount} smaller validators can replace these.`));
}

export function renderFencingWait({ fencing: { wait } = {} }) {
  return wait && renderColumns(
    wait.mass_restart && renderRemedy('Validators that can return', wait.mass_restart),
    renderRemedy('Validators that can confirm', wait.majority));
}
