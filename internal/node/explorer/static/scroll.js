// Scroll positions by history entry. The browser would restore one before the page's content has loaded.

history.scrollRestoration = 'manual';

let displayedKey;

/** Records the position of the displayed content, which may belong to the previous history entry. */
export function saveScrollPosition() {
  if (displayedKey) sessionStorage.setItem(displayedKey, scrollY);
}

/** Scrolls to the saved position of the current history entry, or to `defaultY` for a new entry. */
export function restoreScrollPosition(defaultY) {
  if (!history.state) history.replaceState({ scrollKey: `marrow-scroll-${performance.timeOrigin + performance.now()}` }, '');
  displayedKey = history.state.scrollKey;
  scrollTo(0, Number(sessionStorage.getItem(displayedKey) ?? defaultY));
}

addEventListener('pagehide', saveScrollPosition);
