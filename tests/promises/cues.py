"""One small file tells the feed what to publish, and the clients which accounts to press."""

import json

import firm


def write(folder, market, aim=()):
    (folder / "cues.new").write_text(json.dumps([market, aim]))
    (folder / "cues.new").replace(folder / "cues")


def read(folder):
    market, aim = json.loads((folder / "cues").read_text())
    return firm.Market(*market), aim
