#pragma once

#include "console/snapshot.h"

namespace headroom::console {

// In Prometheus's text format. Nothing is labelled by account, so the size does not grow with them.
std::string metrics_text(const Snapshot& snapshot);

}  // namespace headroom::console
