// Between the classes of headroom/values.py and the C interface's structs.
#pragma once

#include "headroom/headroom.h"
#include "numbers.h"

namespace headroom::python {

class Values {
public:
    [[nodiscard]] headroom_token token_in(py::handle token) const {
        return {whole<std::uint64_t>(field(token, incarnation_), "incarnation"),
                whole<std::uint64_t>(field(token, serial_), "serial"),
                decimals_.money_in(field(token, unit_charge_), "unit charge")};
    }

    [[nodiscard]] py::object venue_of(py::handle order) const { return field(order, venue_); }
    [[nodiscard]] py::object trader_of(py::handle order) const { return field(order, trader_); }
    [[nodiscard]] py::object account_of(py::handle order) const { return field(order, account_); }
    [[nodiscard]] py::object symbol_of(py::handle order) const { return field(order, symbol_); }

    // Without its id, account and instrument.
    [[nodiscard]] headroom_order terms_in(py::handle order) const {
        const py::object price = field(order, price_);
        headroom_order terms{
            .quantity = whole<std::int64_t>(field(order, quantity_), "quantity"),
            .price = price.is_none() ? HEADROOM_MARKET_PRICE : decimals_.price_in(price, "price"),
            .venue_data = whole<std::uint64_t>(field(order, venue_data_), "venue_data"),
            .side = sides_.value_of(field(order, side_)),
            .closes = py::bool_(field(order, closes_))};
        if (const py::object replaces = field(order, replaces_); !replaces.is_none()) {
            terms.replaces = token_in(py::object(replaces[py::int_(0)]));
            terms.replaces_quantity =
                whole<std::int64_t>(py::object(replaces[py::int_(1)]), "quantity");
        }
        return terms;
    }

    [[nodiscard]] headroom_handling handling_in(py::handle order) const {
        const py::object stop = field(order, stop_price_);
        const py::object last_day = field(order, last_day_);
        const std::uint8_t life = times_in_force_.value_of(field(order, time_in_force_));
        if (last_day.is_none() == (life == HEADROOM_GOOD_TILL_DATE))
            throw py::value_error("last_day goes with GOOD_TILL_DATE");
        return {stop.is_none() ? 0 : decimals_.price_in(stop, "stop_price"),
                whole<std::int32_t>(field(order, display_quantity_), "display_quantity"),
                life,
                !stop.is_none(),
                py::bool_(field(order, post_only_)),
                py::bool_(field(order, cancel_on_disconnect_)),
                last_day.is_none() ? 0 : days_since_1970(last_day)};
    }

    [[nodiscard]] headroom_report report_in(py::handle report) const {
        return {token_in(field(report, token_)), decimals_.price_in(field(report, price_), "price"),
                whole<std::int32_t>(field(report, quantity_), "quantity"),
                report_kinds_.value_of(field(report, kind_))};
    }

    // It also gives the order its id.
    headroom_answer approval_in(py::handle answer, headroom_order& order) const {
        if (field(answer, token_).is_none()) throw py::value_error("the order was not approved");
        const headroom_token token = token_in(field(answer, token_));
        order.connection = {token.incarnation,
                            whole<std::uint32_t>(answer.attr("connection"), "connection")};
        order.sequence = whole<std::uint64_t>(answer.attr("sequence"), "sequence");
        if (order.sequence == 0) throw py::value_error("the answer has lost its sequence");
        return {token, decimals_.money_in(answer.attr("charge"), "charge"),
                decimals_.price_in(answer.attr("worst_price"), "worst_price")};
    }

    [[nodiscard]] py::object of(const headroom_token& token) const {
        return make_token_({py::int_(token.incarnation), py::int_(token.serial),
                            decimals_.of_money(token.unit_charge)});
    }

    py::object of(const headroom_order& order, const headroom_answer& answer,
                  std::optional<std::int64_t> room, const char* limit_named) {
        py::object& reason = reasons_[answer.reason];
        if (!reason) reason = interned(headroom_reason_name(answer.reason));
        return make_answer_({verdicts_[answer.verdict], reason, decimals_.of_money(answer.charge),
                             answer.verdict == HEADROOM_APPROVE ? of(answer.token) : py::none(),
                             decimals_.of_price(answer.worst_price),
                             py::int_(answer.retry_after_us),
                             room ? decimals_.of_money(*room) : py::none(),
                             py::int_(order.connection.number), py::int_(order.sequence),
                             *limit_named != 0 ? py::object(text_of(limit_named)) : py::none()});
    }

    [[nodiscard]] py::object of(const headroom_report& report, const char* venue_fields) const {
        return make_report_({of(report.token), report_kinds_[report.kind],
                             py::int_(report.quantity), decimals_.of_price(report.price),
                             report.kind == HEADROOM_CANCELLED ? causes_[report.cause] : py::none(),
                             py::bool_(report.continues),
                             *venue_fields != 0 ? text_of(venue_fields) : py::object(py::str())});
    }

    const Dataclass answered{"Answered"};
    const Dataclass acknowledged{"Acknowledged"};
    const Dataclass restarted{"Restarted"};

private:
    static std::uint32_t days_since_1970(py::handle date) {
        constexpr int first_of_1970 = 719'163;
        return std::max(0, date.attr("toordinal")().cast<int>() - first_of_1970);
    }

    Decimals decimals_;
    const Dataclass make_token_{"Token"};
    const Dataclass make_answer_{"Answer"};
    const Dataclass make_report_{"Report"};
    const Enumeration sides_{"Side"};
    const Enumeration times_in_force_{"TimeInForce"};
    const Enumeration verdicts_{"Verdict"};
    const Enumeration report_kinds_{"ReportKind"};
    const Enumeration causes_{"CancelCause"};
    std::array<py::object, UINT8_MAX + 1> reasons_;

    const py::object trader_ = interned("trader");
    const py::object venue_ = interned("venue");
    const py::object account_ = interned("account");
    const py::object cancel_on_disconnect_ = interned("cancel_on_disconnect");
    const py::object closes_ = interned("closes");
    const py::object display_quantity_ = interned("display_quantity");
    const py::object incarnation_ = interned("incarnation");
    const py::object kind_ = interned("kind");
    const py::object last_day_ = interned("last_day");
    const py::object post_only_ = interned("post_only");
    const py::object price_ = interned("price");
    const py::object quantity_ = interned("quantity");
    const py::object replaces_ = interned("replaces");
    const py::object serial_ = interned("serial");
    const py::object side_ = interned("side");
    const py::object stop_price_ = interned("stop_price");
    const py::object symbol_ = interned("symbol");
    const py::object time_in_force_ = interned("time_in_force");
    const py::object token_ = interned("token");
    const py::object unit_charge_ = interned("unit_charge");
    const py::object venue_data_ = interned("venue_data");
};

}  // namespace headroom::python
