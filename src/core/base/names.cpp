#include "headroom/types.h"

namespace headroom {

std::string_view name_of(Verdict verdict) {
    switch (verdict) {
        case Verdict::approve:
            return "approve";
        case Verdict::block:
            return "block";
        case Verdict::refuse_unavailable:
            return "refuse-unavailable";
    }
    return "unknown";
}

std::string_view name_of(Reason reason) {
    // clang-format off
    switch (reason) {
        case Reason::none: return "none";
        case Reason::unknown_account: return "unknown_account";
        case Reason::unknown_instrument: return "unknown_instrument";
        case Reason::invalid_order: return "invalid_order";
        case Reason::no_headroom: return "no_headroom";
        case Reason::deficit: return "deficit";
        case Reason::kill_switch: return "kill_switch";
        case Reason::restricted: return "restricted";
        case Reason::order_too_large: return "order_too_large";
        case Reason::price_collar: return "price_collar";
        case Reason::duplicate_order: return "duplicate_order";
        case Reason::message_rate: return "message_rate";
        case Reason::not_permitted: return "not_permitted";
        case Reason::no_price: return "no_price";
        case Reason::would_open: return "would_open";
        case Reason::position_limit: return "position_limit";
        case Reason::credit_limit: return "credit_limit";
        case Reason::daily_value_limit: return "daily_value_limit";
        case Reason::close_only: return "close_only";
        case Reason::long_only: return "long_only";
        case Reason::buying_power: return "buying_power";
        case Reason::execution_limit: return "execution_limit";
        case Reason::not_long: return "not_long";
        case Reason::no_locate: return "no_locate";
        case Reason::off_tick: return "off_tick";
        case Reason::budget_elsewhere: return "budget_elsewhere";
        case Reason::lease_expired: return "lease_expired";
        case Reason::prices_stale: return "prices_stale";
        case Reason::price_move: return "price_move";
        case Reason::recalled: return "recalled";
        case Reason::journal_behind: return "journal_behind";
        case Reason::too_many_orders: return "too_many_orders";
        case Reason::stale_connection: return "stale_connection";
        case Reason::id_too_old: return "id_too_old";
        case Reason::deadline_passed: return "deadline_passed";
        case Reason::gateway_down: return "gateway_down";
        case Reason::exchange_unreachable: return "exchange_unreachable";
        case Reason::no_adapter: return "no_adapter";
    }
    // clang-format on
    return "unknown";
}

std::string_view name_of(TimeInForce time_in_force) {
    constexpr std::array names{"day", "gtc", "ioc", "fok", "close", "gtd", "open"};
    const auto index = static_cast<std::size_t>(time_in_force);
    return index < names.size() ? names[index] : "unknown";
}

std::string_view name_of(CancelCause cause) {
    constexpr std::array names{"exchange",        "request",          "mass_request",
                               "gateway_lost",    "deficit",          "kill_switch",
                               "day_closed",      "date_passed",      "contract_changed",
                               "position_closed", "exchange_control", "unrecorded"};
    const auto index = static_cast<std::size_t>(cause);
    return index < names.size() ? names[index] : "unknown";
}

}  // namespace headroom
