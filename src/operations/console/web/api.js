// Calls to the JSON API. The token lasts as long as the browser tab.

export const hasToken = () => Boolean(sessionStorage.getItem("token"));
export const setToken = (token) => sessionStorage.setItem("token", token.trim());

export function takeTokenFromLink() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!token) return;
  setToken(token);
  history.replaceState(null, "", location.pathname);
}

// With a file among its fields, a body is a form. Otherwise it is JSON.
function encoded(body) {
  if (!Object.values(body).some((value) => value instanceof File)) return JSON.stringify(body);
  const form = new FormData();
  for (const [name, value] of Object.entries(body)) form.append(name, value);
  return form;
}

// A GET, or a POST if there is a body. It throws an Error that has the HTTP status, if one came.
export async function call(path, body) {
  // A change of the books first waits for the day's orders to end, and may bring large files.
  const isSlow = body && ("apply" in body || path.startsWith("proposals"));
  const response = await fetch(`api/v1/${path}`, {
    method: body ? "POST" : "GET",
    // A mistyped token may have letters that no header can carry.
    headers: { Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem("token"))}` },
    body: body && encoded(body),
    signal: AbortSignal.timeout(isSlow ? 180000 : 15000),
  });
  const reply = await response.json();
  if (response.ok) return reply;
  const { status } = response;
  throw Object.assign(new Error(reply.error ?? reply.message), { status, lines: reply.lines });
}
