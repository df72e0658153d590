const timeFormat = new Intl.DateTimeFormat(undefined, {
  month: "short", day: "numeric", hour: "2-digit", minute: "2-digit", second: "2-digit", hourCycle: "h23", timeZoneName: "short",
});

/** @param {number} unixMillis */
export function formatTime(unixMillis) {
  return timeFormat.format(unixMillis);
}

/** @param {number} value */
export function formatNumber(value) {
  return value.toLocaleString(undefined, { maximumFractionDigits: value < 10 ? 2 : value < 100 ? 1 : 0 });
}

/** @param {number} millis */
export function formatMillis(millis) {
  return millis < 1000 ? `${formatNumber(millis)} ms` : `${formatNumber(millis / 1000)} s`;
}

/**
 * Rounds down, so that only a share of 1 reads as 100%.
 * @param {number} share
 */
export function formatShare(share) {
  return `${(Math.floor(share * 1e4 + 1e-6) / 100).toLocaleString()}%`;
}

/**
 * Quotes a key, and escapes the characters that are invisible or reorder the text around them.
 * @param {RowName} row
 */
export function formatKey(row) {
  if (row.key_base64) return `base64:${row.key_base64}`;
  return JSON.stringify(row.key ?? "").replace(/\p{C}/gu, (character) => `\\u{${character.codePointAt(0)?.toString(16)}}`);
}
