// Brings numbers of any size into the range in which a chart can draw them and tell them apart.

const plain = new Intl.NumberFormat("en", { maximumSignificantDigits: 15 });
const scientific = new Intl.NumberFormat("en", { maximumSignificantDigits: 15, notation: "scientific" });

const isWhole = (value) => /^-?\d+$/.test(String(value));
const leastOf = (values) => values.reduce((one, other) => (other < one ? other : one));
const greatestOf = (values) => values.reduce((one, other) => (other > one ? other : one));

/** Whole numbers are counted from a round one just below them, so neighbours stay apart however many digits they have. */
function wholeScale(values) {
  const exact = values.map((value) => BigInt(String(value)));
  const least = leastOf(exact);
  const round = 10n ** BigInt(String(greatestOf(exact) - least).length);
  const origin = least - (least % round);
  return {
    placeOf: (value) => Number(BigInt(String(value)) - origin),
    labelOf: (place) => (Number.isInteger(place) ? (origin + BigInt(place)).toLocaleString("en") : ""),
  };
}

/** Gives `placeOf` each of these values, and `labelOf` any place between them. */
export function scaleOf(values) {
  const numbers = values.length ? values.map(Number) : [0];
  const least = leastOf(numbers);
  const greatest = greatestOf(numbers);
  const size = Math.max(-least, greatest);
  const isNarrow = greatest - least < size / 1e10;
  if (isNarrow && greatest - least < 1e12 && size > 1e10 && values.every(isWhole)) {
    return wholeScale(values);
  }
  const span = isNarrow ? greatest - least || size : size;
  const isOrdinary = !span || (span >= 1e-6 && span <= 1e12);
  const unit = isOrdinary ? 1 : 10 ** Math.max(-300, Math.floor(Math.log10(span)));
  const origin = isNarrow && greatest > least ? least : 0;
  const format = !size || (size >= 1e-6 && size < 1e21) ? plain : scientific;
  return {
    placeOf: (value) => (Number(value) - origin) / unit,
    labelOf: (place) => format.format(origin + place * unit),
  };
}
