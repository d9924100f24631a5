// The fields of an operation or a proposal, whatever its kind.
import { renderCode, renderFields, renderMemberLink, renderValidatorLinks } from './components.js';
import { createElement } from './dom.js';
import { formatMinorUnits, formatName } from './format.js';

const AMOUNT_SUFFIX = '_minor_units';

function renderValue(name, value, genesis) {
  if (name.endsWith(AMOUNT_SUFFIX)) return formatMinorUnits(value, genesis.decimals);
  if (name === 'kind') return formatName(value);
  if (name === 'member') return renderMemberLink(value);
  if (name === 'validators') return renderValidatorLinks(value);
  if (Array.isArray(value)) return value.map((element) => createElement('div', {}, renderValue(name, element, genesis)));
  return typeof value === 'object' ? renderOperation(value, genesis) : renderCode(value);
}

export const renderOperation = (operation, genesis) => renderFields(Object.fromEntries(Object.entries(operation)
  .filter(([name, value]) => name !== 'id' && value !== null)
  .map(([name, value]) => [formatName(name.replace(AMOUNT_SUFFIX, '')), renderValue(name, value, genesis)])));
