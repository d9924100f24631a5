import { getToken, setToken } from '../api.js';
import { createSubmitListener, renderCard, renderNote, renderNotice, renderTitle } from '../components.js';
import { createElement } from '../dom.js';

function signIn({ token }) {
  setToken(token.trim());
  location.reload();
}

export const renderTokenForm = () => [
  renderTitle('API token required'),
  getToken() && renderNotice('error', 'The node refused that token'),
  renderCard('',
    createElement('form', { class: 'filter', submit: createSubmitListener(signIn) },
      createElement('input', { name: 'token', type: 'password', placeholder: 'API token', 'aria-label': 'API token', pattern: '[ -~]+', required: '' }),
      createElement('button', { class: 'primary' }, 'Sign in')),
    renderNote('Enter the content of the node’s api_token_file. The browser keeps it for this tab only.')),
];
