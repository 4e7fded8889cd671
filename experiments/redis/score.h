#pragma once

#include <nlohmann/json.hpp>

#include "day.h"

namespace headroom::redis {

using Json = nlohmann::ordered_json;

// The keys that a bench report has too, with the same meanings, and `held`: every order was
// answered, and in the run's last tenth half of them within a millisecond.
Json score(const Day& day, std::int64_t length_ns);

}  // namespace headroom::redis
