// Calls to the node that served the page.

const KEY_ITEM = "tidewater.key";

/** A JSON number that a double cannot hold, such as a large BIGINT or a DECIMAL, with its digits kept. */
export class ExactNumber {
  constructor(digits) {
    this.digits = digits;
  }
  toString() {
    return this.digits;
  }
  valueOf() {
    return Number(this.digits);
  }
}

export function isNumber(value) {
  return typeof value === "number" || value instanceof ExactNumber;
}

export function useKey(key) {
  sessionStorage.setItem(KEY_ITEM, key);
}

function keepDigits(_name, value, context) {
  return typeof value === "number" && context?.source && context.source !== String(value)
    ? new ExactNumber(context.source)
    : value;
}

/** Resolves to the answer. A refusal becomes an Error with the node's `code`. */
export async function post(path, body, signal) {
  const key = sessionStorage.getItem(KEY_ITEM);
  const response = await fetch(path, {
    method: "POST",
    headers: { "Content-Type": "application/json", ...(key && { Authorization: `Bearer ${key}` }) },
    body: JSON.stringify(body),
    signal,
  });
  const answer = JSON.parse(await readBounded(response), keepDigits);
  if (answer.error) {
    throw Object.assign(new Error(answer.error.message), { code: answer.error.code });
  }
  return answer;
}

async function readBounded(response) {
  const maxLength = 50_000_000;
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  for (let part = await reader.read(); !part.done; part = await reader.read()) {
    text += part.value;
    if (text.length > maxLength) {
      await reader.cancel();
      throw new Error("The result is too large for the console. Add a LIMIT, or use the sql command.");
    }
  }
  return text;
}

/** A query's rows as objects. */
export async function select(sql, ...params) {
  const { columns, rows } = await post("/v1/sql", { sql, params, timeout_ms: 5000 });
  return rows.map((row) => Object.fromEntries(columns.map((column, index) => [column.name, row[index]])));
}
