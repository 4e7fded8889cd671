"""Reads the HTTP API."""

import http.client
import json
import time

import firm


class Console:
    def __init__(self, layout):
        self._layout = layout

    def get(self, path):
        """None if the console can't answer now."""
        connection = http.client.HTTPConnection(*self._layout.console_address(), timeout=5)
        try:
            token = (self._layout.data / "secrets/viewer.token").read_text().strip()
            connection.request("GET", f"/api/v1/{path}", None, {"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            return json.load(response) if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def books_of(self, name):
        if not (account := self.get(f"accounts/{name}")):
            return None
        return {"account": name,
                "position": sum(each["quantity"] for each in account["positions"]),
                "positions": {each["symbol"]: each["quantity"] for each in account["positions"]},
                "held_back": any(each["state"] != "leased" for each in account["holders"]),
                "holders": [each["incarnation"] for each in account["holders"]],
                **{key: firm.micros(account[key])
                   for key in ("limit", "exposure", "unabsorbed", "cash")}}

    def wait_until_ready(self, gateways, timeout_s=60):
        """Returns the first shard's leader, once all shards are open and the gateways ready."""
        give_up = time.monotonic() + timeout_s
        while time.monotonic() < give_up:
            view = self.get("overview")
            if view and view["shards"] and all(shard["opened"] for shard in view["shards"]):
                states = [each["state"] for each in view["gateways"]]
                if states.count("ready") + states.count("killed") >= gateways:
                    return view["shards"][0]["leader"]
            time.sleep(0.1)
        state = view and ([node["name"] for node in view["nodes"] if not node["up"]],
                          [each["state"] for each in view["gateways"]], view["shards"])
        raise RuntimeError(f"not ready within {timeout_s} s. Down, gateways, shards: {state}")
