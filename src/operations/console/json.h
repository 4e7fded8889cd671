// What the API's documents share.
#pragma once

#include <nlohmann/json.hpp>

namespace headroom::console {

using Json = nlohmann::json;

inline std::string text_of(const Json& json) {
    return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

template <class Items, class Convert>
Json list_of(const Items& items, Convert convert) {
    Json list = Json::array();
    for (const auto& item : items) list.push_back(convert(item));
    return list;
}

// What is unknown is null, and never 0.
template <class Value>
Json known_if(bool is_known, const Value& value) {
    return is_known ? Json(value) : Json();
}

}  // namespace headroom::console
