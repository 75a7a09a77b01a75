// Calls to the node that served the page.

const KEY_ITEM = "tidewater.key";

/** The node has this long to answer a poll, and the page waits a little longer. */
const POLL_MILLIS = 3000;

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

export function hasKey() {
  return sessionStorage.getItem(KEY_ITEM) !== null;
}

/** A key is plain ASCII, so this drops what a paste can bring along, which no header could carry. */
export function useKey(pasted) {
  sessionStorage.setItem(KEY_ITEM, pasted.replace(/[^!-~]|["'`]/g, ""));
}

export function forgetKey() {
  sessionStorage.removeItem(KEY_ITEM);
}

function keepDigits(_name, value, context) {
  return typeof value === "number" && context?.source && context.source !== String(value)
    ? new ExactNumber(context.source)
    : value;
}

/** Resolves to the answer. A refusal becomes an Error with the node's fields, such as `code` and `outcome`. */
export async function post(path, body, signal, headers) {
  const key = sessionStorage.getItem(KEY_ITEM);
  const response = await fetch(path, {
    method: "POST",
    headers: {
      "Content-Type": "application/json",
      "Tidewater-Late-Error": "last-line",
      ...(key && { Authorization: `Bearer ${key}` }),
      ...headers,
    },
    body: JSON.stringify(body),
    signal,
  });
  const text = await readBounded(response);
  if (key !== sessionStorage.getItem(KEY_ITEM)) {
    throw Object.assign(new Error("The key has changed"), { code: "KEY_CHANGED" });
  }
  const answer = JSON.parse(text.slice(text.lastIndexOf('\n{"error":') + 1), keepDigits);
  if (answer.error) {
    const beforeTicket = !response.headers.has("Tidewater-Ticket");
    throw Object.assign(new Error(answer.error.message), answer.error, { beforeTicket });
  }
  return answer;
}

/** As `post`, with a ticket that works once. When a connection breaks, the browser sends a request again by itself. */
export async function postOnce(path, body, signal, changes) {
  const { ticket } = await post("/console/data/ticket", {}, signal);
  const headers = { "Tidewater-Ticket": ticket };
  return post(path, body, signal, headers).catch(async (error) => {
    if (changes && error.beforeTicket) {
      // It may be the second copy that was refused. If the ticket still works, no copy has run, and now none can.
      await post(path, { sql: "SELECT 1", timeout_ms: POLL_MILLIS }, signal, headers).then(
        () => Object.assign(error, { outcome: "not_written" }),
        () => Object.assign(error, { outcome: "unknown" }),
      );
    }
    throw error;
  });
}

/** As `post`, but it gives up on a node that hangs. */
export function poll(path, body) {
  return post(path, { ...body, timeout_ms: POLL_MILLIS }, AbortSignal.timeout(POLL_MILLIS + 1000)).catch((error) => {
    throw isRefusal(error) ? error : new Error("This node does not answer");
  });
}

/** Whether the error has a cause to show, and is not just the lack of an answer. */
export function isRefusal(error) {
  return typeof error.code === "string";
}

async function readBounded(response) {
  const maxLength = 50_000_000;
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  for (let part = await reader.read(); !part.done; part = await reader.read()) {
    text += part.value;
    if (text.length > maxLength) {
      await reader.cancel();
      const message = "The result is too large for the console. Add a LIMIT, or use the sql command.";
      throw Object.assign(new Error(message), { code: "TOO_LARGE" });
    }
  }
  return text;
}
