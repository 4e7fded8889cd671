// Calls to the JSON API. The token lasts as long as the browser tab.

export const hasToken = () => Boolean(sessionStorage.getItem("token"));
export const setToken = (token) => sessionStorage.setItem("token", token.trim());

export function takeTokenFromLink() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!token) return;
  setToken(token);
  history.replaceState(null, "", location.pathname);
}

// A GET, or a POST if there is a body. It throws an Error that has the HTTP status, if one came.
export async function call(path, body) {
  const response = await fetch(`api/v1/${path}`, {
    method: body ? "POST" : "GET",
    headers: {
      // A mistyped token may have letters that no header can carry.
      Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem("token"))}`,
      "Content-Type": "application/json",
    },
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(15000),
  });
  const reply = await response.json();
  if (response.ok) return reply;
  throw Object.assign(new Error(reply.error ?? reply.message), { status: response.status });
}
