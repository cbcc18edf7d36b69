// Amounts are BigInts throughout: a Number cannot hold every 64-bit amount.

const UNITS_PER_TOKEN = 1_000_000n;
const MOST_UNITS = 2n ** 64n - 1n;

/** @param {bigint} units */
export function toTokens(units) {
  const fraction = String(units % UNITS_PER_TOKEN).padStart(6, "0").replace(/0+$/, "");
  return `${units / UNITS_PER_TOKEN}${fraction && "."}${fraction}`;
}

/**
 * A decimal comma is taken, since many phones' number pads have no point.
 * @param {string} typed
 * @returns {bigint}
 */
export function toUnits(typed) {
  const text = typed.trim();
  if (/^[1-9]\d{0,2},\d{3}$/.test(text)) {
    const small = toTokens(toUnits(text.replace(",", ".")));
    throw new Error(`${text} can be read in two ways. Write ${text.replace(",", "")} or ${small}.`);
  }
  const parts = /^(?=[.,]?\d)(\d*)(?:[.,](\d{0,6}))?$/.exec(text);
  if (!parts) throw new Error("Write an amount like 12.5, with at most 6 decimals and no grouping.");
  const units = BigInt(parts[1]) * UNITS_PER_TOKEN + BigInt((parts[2] ?? "").padEnd(6, "0"));
  if (units > MOST_UNITS) throw new Error("That is more money than can exist.");
  return units;
}
