// `npm run lint` applies this file from the repository's root.
import js from '@eslint/js';
import globals from 'globals';

export default [
  js.configs.recommended,
  { files: ['internal/node/explorer/**/*.js'], languageOptions: { globals: globals.browser } },
  { ignores: ['internal/node/explorer/static/**'], languageOptions: { globals: globals.nodeBuiltin } },
  // These browser globals would hide a variable that lacks its declaration.
  { rules: { 'no-restricted-globals': ['error', 'name', 'status', 'event', 'length', 'parent', 'top'] } },
];
