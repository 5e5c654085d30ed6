// Text that both pages show.

/**
 * Formats minor units as major units, without rounding.
 * @param {number} amount
 * @param {{decimal_places?: number | null, currency?: string}} settings
 * @returns {string}
 */
export function formatMoney(amount, settings) {
  const decimalPlaces = settings.decimal_places ?? 0;
  const digits = String(Math.abs(amount)).padStart(decimalPlaces + 1, "0");
  const number = decimalPlaces === 0 ? digits : `${digits.slice(0, -decimalPlaces)}.${digits.slice(-decimalPlaces)}`;
  return `${amount < 0 ? "−" : ""}${number} ${settings.currency ?? ""}`.trim();
}

/**
 * @param {number} unixTimeMs
 * @param {"short" | "medium"} timeStyle `medium` adds the seconds.
 * @returns {string} The local date and time.
 */
export function formatTime(unixTimeMs, timeStyle = "short") {
  return new Date(unixTimeMs).toLocaleString(undefined, { dateStyle: "medium", timeStyle });
}

/**
 * Formats a snake_case code as words.
 * @param {string} code
 * @returns {string}
 */
export function formatCode(code) {
  return capitalizeText(code.replaceAll("_", " "));
}

/**
 * @param {string} text
 * @returns {string}
 */
export function capitalizeText(text) {
  return text.charAt(0).toUpperCase() + text.slice(1);
}

/**
 * @param {number} count
 * @param {string} singular A noun phrase with a regular plural.
 * @returns {string}
 */
export function formatCount(count, singular) {
  return `${count} ${singular}${count === 1 ? "" : "s"}`;
}

/**
 * @param {string[]} items
 * @param {number} maxCount
 * @returns {string} The first `maxCount` items, and the number of the others.
 */
export function formatList(items, maxCount) {
  const remainder = items.length > maxCount ? [formatCount(items.length - maxCount, "other")] : [];
  return [...items.slice(0, maxCount), ...remainder].join(", ");
}

/**
 * @param {unknown} error
 * @returns {string}
 */
export function formatError(error) {
  const message = error instanceof Error ? error.message : String(error);
  // The forms label these parameters of the API differently.
  return capitalizeText(
    message
      .replace(/^invalid founder_name/, "invalid name")
      .replace(/^invalid reference/, "invalid memo")
      .replace(/^invalid invite/, "invalid code"),
  );
}

/**
 * The quotation marks keep a member's text from passing as the wallet's.
 * @param {string | undefined} memo
 * @returns {string | undefined}
 */
export function quoteMemo(memo) {
  return memo && `“${memo}”`;
}
