// Text formats. Amounts and rounds exceed the precision of Number, so they stay strings.

/** Groups the integer digits of a number or a decimal string. */
export const formatNumber = (value) => String(value).replace(/^\d+/, (digits) => BigInt(digits).toLocaleString('en-US'));

/** Formats the integer `minorUnits` as an amount with `decimals` decimal places. */
export function formatMinorUnits(minorUnits, decimals) {
  const digits = String(minorUnits).padStart(decimals + 1, '0');
  return formatNumber(decimals > 0 ? `${digits.slice(0, -decimals)}.${digits.slice(-decimals)}` : digits);
}

export const formatPercent = (ratio) => ratio.toLocaleString('en-US', { style: 'percent', maximumSignificantDigits: 3 });

export const formatTime = (time) => `${new Date(time).toISOString().slice(0, 19).replace('T', ' ')} UTC`;

export const formatMilliseconds = (seconds) => `${formatNumber(Math.round(1000 * seconds))} ms`;

export function formatDuration(milliseconds) {
  const seconds = Math.max(0, milliseconds / 1000);
  if (seconds < 120) return `${seconds.toFixed(1)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

/** Turns "insufficient_funds" into "Insufficient funds". */
export const formatName = (name) => name[0].toUpperCase() + name.slice(1).replaceAll('_', ' ');

export const formatSentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;

export const abbreviateHash = (hash) => `${hash.slice(0, 4)}…${hash.slice(-4)}`;
