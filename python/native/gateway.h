// The calls of headroom/gateway.py, which documents them.
#pragma once

#include <unordered_map>

#include "handle.h"
#include "headroom/types.h"
#include "standings.h"
#include "values.h"

namespace headroom::python {

class Gateway {
public:
    Gateway(const std::string& cluster_file, py::handle index, bool own_exchange_connection,
            bool shadow)
        : gateway_("the gateway", [&, number = whole<std::uint32_t>(index, "index")](
                                      char* error, std::size_t size) {
              const int flags = (own_exchange_connection ? HEADROOM_OWN_EXCHANGE_CONNECTION : 0) |
                                (shadow ? HEADROOM_SHADOW : 0) | HEADROOM_LOOK_UP_AT_ONCE;
              return headroom_open(cluster_file.c_str(), number, flags, error, size);
          }) {
        headroom_open_connection(gateway_.get(), &connection_);
    }

    void close() { gateway_.close(); }

    bool wait_until_ready(double timeout_s) {
        headroom_gateway* gateway = gateway_.get();
        const std::int64_t timeout = nanoseconds_in(timeout_s);
        const py::gil_scoped_release others_run;
        return headroom_wait_until_ready(gateway, timeout);
    }

    py::object check(py::handle given) {
        const headroom_handling handling = values_.handling_in(given);
        const headroom_order order = numbered(given);
        const headroom_standing replaced = standings_.replaced_by(order);
        if (!name_trader(given, order)) return on_answer(order, queue_is_full);
        name_venue(given);
        headroom_answer answer;
        headroom_check_amend(gateway_.get(), &order, &handling, &replaced, &answer);
        return on_answer(order, answer);
    }

    py::object submit(const py::object& given, double patience_s) {
        const std::int64_t patience = nanoseconds_in(patience_s);
        const headroom_handling handling = values_.handling_in(given);
        const headroom_order order = numbered(given);
        const headroom_standing replaced = standings_.replaced_by(order);
        if (!name_trader(given, order)) return on_answer(order, queue_is_full);
        name_venue(given);
        headroom_answer answer;
        if (headroom_submit_amend(gateway_.get(), &order, &handling, &replaced, patience, &answer))
            return on_answer(order, answer);
        waiting_[order.sequence] = given;
        return py::none();
    }

    // No leg is sent unless all can be read.
    py::list submit_spread(const py::list& legs, double patience_s) {
        const std::int64_t patience = nanoseconds_in(patience_s);
        std::vector<std::pair<headroom_order, headroom_handling>> read;
        for (const py::handle leg : legs)
            read.emplace_back(numbered(leg), values_.handling_in(leg));
        py::list answers;
        for (std::uint32_t index = 0; index < read.size(); ++index) {
            const auto& [order, handling] = read[index];
            headroom_answer answer = queue_is_full;
            const bool has_trader = name_trader(legs[index], order);
            if (has_trader) name_venue(legs[index]);
            if (!has_trader || headroom_submit_leg(gateway_.get(), &order, &handling, index,
                                                   read.size(), patience, &answer)) {
                answers.append(values_.answered({legs[index], on_answer(order, answer)}));
            } else {
                waiting_[order.sequence] = legs[index];
            }
        }
        return answers;
    }

    bool cancel(py::handle given) {
        const headroom_token token = values_.token_in(given);
        return headroom_cancel(gateway_.get(), &token);
    }

    py::object cancel_all(py::handle name, py::handle symbol) {
        await_names();
        const auto known = [](std::uint32_t id, const std::string& kind, py::handle text) {
            if (id != unknown_id) return id;
            throw py::value_error("there is no " + kind + " " + std::string(py::repr(text)));
        };
        const std::uint32_t account = known(find(headroom_find_account, name), "account", name);
        const std::uint32_t instrument =
            symbol.is_none() ? HEADROOM_ANY_INSTRUMENT
                             : known(find(headroom_find_instrument, symbol), "symbol", symbol);
        headroom_token token;
        if (!headroom_cancel_all(gateway_.get(), account, instrument, &token)) return py::none();
        return values_.of(token);
    }

    bool report(py::handle given) {
        const headroom_report report = values_.report_in(given);
        if (!headroom_pass_report(gateway_.get(), &report)) return false;
        standings_.on_report(report);
        return true;
    }

    void follow(py::handle given, py::handle approval, const py::iterable& reports) {
        // Its account's name may not be known yet, or may have changed hands since.
        headroom_order order = values_.terms_in(given);
        order.account = static_cast<std::uint32_t>(any_account);
        const headroom_answer answer = values_.approval_in(approval, order);
        std::vector<headroom_report> heard;
        for (const py::handle report : reports) heard.push_back(values_.report_in(report));
        std::array<char, 1024> error{};
        if (!headroom_follow(gateway_.get(), &order, &answer, heard.data(), heard.size(),
                             error.data(), error.size())) {
            fail(error.data());
        }
    }

    py::list poll() {
        headroom_gateway* gateway = gateway_.get();
        std::vector<headroom_event> taken;
        {
            // A program that spins on this must not starve its feed's thread.
            const py::gil_scoped_release others_run;
            headroom_event event;
            while (taken.size() < events_max && headroom_next_event(gateway, &event))
                taken.push_back(event);
        }
        py::list events;
        for (const headroom_event& event : taken) events.append(on_event(event));
        return events;
    }

private:
    // The check blocks it, with the reason.
    static constexpr std::uint32_t unknown_id = UINT32_MAX;
    static constexpr std::int64_t names_wait_ns = 5'000'000'000;
    static constexpr std::size_t events_max = 1024;
    static constexpr headroom_answer queue_is_full{
        .verdict = HEADROOM_REFUSE_UNAVAILABLE,
        .reason = static_cast<std::uint8_t>(Reason::journal_behind)};

    // Unlike an order, a mass cancel is carried out though its names are still the founding's.
    void await_names() {
        headroom_gateway* gateway = gateway_.get();
        if (!knows_names_) {
            const py::gil_scoped_release others_run;
            knows_names_ = headroom_wait_for_names(gateway, names_wait_ns);
        }
        if (!knows_names_)
            fail("no ledger has been heard yet, so the name may be another's by now");
    }

    // No id is kept: a symbol that is listed again has a new one, as does an account that returns.
    std::uint32_t find(decltype(headroom_find_account) look_up, py::handle name) const {
        std::uint32_t id = unknown_id;
        look_up(gateway_.get(), name_in(name), &id);
        return id;
    }

    [[nodiscard]] headroom_order named(py::handle given) const {
        headroom_order order = values_.terms_in(given);
        order.account = find(headroom_find_account, values_.account_of(given));
        order.instrument = find(headroom_find_instrument, values_.symbol_of(given));
        return order;
    }

    headroom_order numbered(py::handle given) {
        headroom_order order = named(given);
        order.connection = connection_;
        order.sequence = ++sequence_;
        return order;
    }

    // No order is checked without its trader, who may be stopped.
    bool name_trader(py::handle given, const headroom_order& order) {
        const py::object trader = values_.trader_of(given);
        const char* name = name_in(trader);
        if (*name != '\0')
            return headroom_name_trader(gateway_.get(), &connection_, order.sequence, name);
        if (py::len(trader) != 0) throw py::value_error("a trader's name can't hold a zero byte");
        return true;
    }

    // The check blocks an order whose venue is unknown.
    void name_venue(py::handle given) {
        const py::object venue = values_.venue_of(given);
        const char* name = name_in(venue);
        if (py::len(venue) != 0) headroom_name_venue(gateway_.get(), name);
    }

    py::object on_answer(const headroom_order& order, const headroom_answer& answer) {
        standings_.on_answer(order, answer);
        knows_names_ |= answer.verdict == HEADROOM_APPROVE;
        std::int64_t room = 0;
        const bool is_known = answer.verdict == HEADROOM_BLOCK &&
                              headroom_room_left(gateway_.get(), &order, &answer, &room);
        return values_.of(order, answer, is_known ? std::optional(room) : std::nullopt,
                          is_known ? headroom_limit_named(gateway_.get(), &order, &answer) : "");
    }

    py::object on_event(const headroom_event& event) {
        switch (event.kind) {
            case HEADROOM_ON_ANSWER: {
                const py::object order = waiting_.at(event.order.sequence);
                waiting_.erase(event.order.sequence);
                return values_.answered({order, on_answer(event.order, event.answer)});
            }
            case HEADROOM_ON_ACKNOWLEDGED:
                return values_.acknowledged({py::int_(event.value)});
            case HEADROOM_ON_REPORT:
                standings_.on_report(event.report);
                return values_.of(event.report, headroom_venue_fields(gateway_.get()));
            default:
                standings_ = {};
                headroom_close_connection(gateway_.get(), &connection_);
                headroom_open_connection(gateway_.get(), &connection_);
                return values_.restarted({py::int_(event.value)});
        }
    }

    Values values_;
    Handle<headroom_gateway, headroom_close> gateway_;
    headroom_connection connection_{};
    std::uint64_t sequence_ = 0;
    std::unordered_map<std::uint64_t, py::object> waiting_;  // By sequence.
    Standings standings_;
    bool knows_names_ = false;
};

}  // namespace headroom::python
