#include "fix_venue/requests.h"

#include "base/units.h"
#include "client/names.h"
#include "fix/messages.h"
#include "protocol/collar.h"
#include "protocol/passed_fields.h"

namespace headroom::fix_venue {
namespace {

using adapter::Ask;
using adapter::Request;
using adapter::SecurityKind;
using client::decimal_of;
using Fields = std::vector<fix::Field>;

namespace tag {
using namespace fix::tag;
constexpr int transact_time = 60;
constexpr int mass_status_req_id = 584;
constexpr int mass_status_req_type = 585;
}  // namespace tag

// SecurityID always has the firm's own symbol, for a venue that shares it.
Fields fields_of(const adapter::Security& security) {
    if (security.kind == SecurityKind::stock) return {{tag::symbol, security.symbol}};
    const bool is_future = security.kind == SecurityKind::future;
    std::string date = security.expiry;
    std::string month = is_future ? date : security.month;
    std::erase(date, '-');
    std::erase(month, '-');
    Fields fields{{tag::symbol, date.empty() ? security.symbol : security.underlying},
                  {tag::security_id, security.symbol},
                  {tag::security_id_source, "8"},
                  {tag::security_type, is_future ? "FUT" : "OPT"},
                  {tag::maturity_month_year, month}};
    if (is_future) return fields;
    const bool is_call = security.kind == SecurityKind::call;
    fields.insert(fields.end(), {{tag::cfi_code, is_call ? "OCXXXX" : "OPXXXX"},
                                 {tag::put_or_call, is_call ? "1" : "0"},
                                 {tag::strike_price, decimal_of(security.strike.micros)},
                                 {tag::maturity_date, date}});
    return fields;
}

const char* side_of(const Request& request) {
    constexpr std::array sales{"2", "5", "6"};
    return request.side == Side::buy ? "1" : sales.at(request.short_sale);
}

Price limit_of(const Request& request, Price step) {
    if (!request.is_market) return request.price;
    const SecurityKind kind = request.security.kind;
    return limit_at({request.price, request.side, request.handling.stop_price,
                     kind == SecurityKind::stock, kind > SecurityKind::future},
                    step);
}

// A trader with a role is among the parties, and any other goes as SenderSubID.
Fields senders_of(const Request& request) {
    const Labels& labels = request.labels;
    PassedFields passed = labels.fields;
    const bool is_listed =
        std::ranges::count(passed, Labels::Field{tag::party_role, labels.trader_role}) != 0;
    if (!labels.trader.empty() && !labels.trader_role.empty() && !is_listed) {
        passed.insert(passed.end(),
                      {{tag::party_id, labels.trader}, {tag::party_role, labels.trader_role}});
    }
    constexpr std::array least{Reach::orders, Reach::orders, Reach::cancels, Reach::questions};
    Fields fields;
    for (const auto& [number, value] : arrange(passed).value_or(labels.fields)) {
        if (reach_of(number) >= least.at(raw(request.ask))) fields.push_back({number, value});
    }
    if (labels.trader_role.empty()) fields.push_back({tag::sender_sub_id, labels.trader});
    return fields;
}

// A market order goes as a limit order at its collar, since that is all that it was charged for.
Fields terms_of(const Request& request, Price price_step) {
    const Handling& handling = request.handling;
    const Labels& labels = request.labels;
    const auto unless_zero = [](auto number) { return number == 0 ? "" : std::to_string(number); };
    return {{tag::handl_inst, "1"},
            {tag::ord_type, handling.is_stop() ? "4" : "2"},
            {tag::price, decimal_of(limit_of(request, price_step))},
            {tag::stop_px, handling.is_stop() ? decimal_of(handling.stop_price) : ""},
            {tag::time_in_force, {fix::times_in_force.at(raw(handling.time_in_force))}},
            {tag::expire_date, labels.expire_time.empty() ? fix::expire_date_of(handling) : ""},
            {tag::expire_time, labels.expire_time},
            {tag::position_effect, request.closes ? "C" : labels.position_effect},
            {tag::locate_reqd, labels.locate_required},
            {tag::ex_destination, labels.destination},
            {tag::exec_inst, handling.post_only ? "6" : ""},
            {tag::max_floor, unless_zero(handling.display_quantity)},
            {tag::venue_data, unless_zero(request.venue_data)}};
}

}  // namespace

fix::Outgoing message_for(const Request& request, Price price_step, std::int64_t wall_us) {
    constexpr std::array types{'D', 'G', 'F', 'H'};
    fix::Outgoing message{types.at(raw(request.ask)), fields_of(request.security)};
    const auto add = [&](const Fields& more) {
        message.fields.insert(message.fields.end(), more.begin(), more.end());
    };
    add({{tag::cl_ord_id, request.id},
         {tag::account, request.account},
         {tag::side, side_of(request)}});
    add(senders_of(request));
    // With an OrderID, a venue might answer for an amend that it never got.
    if (request.ask == Ask::status) return message;
    add({{tag::orig_cl_ord_id, request.replaces},
         {tag::order_id, request.venue_id},
         {tag::order_qty, std::to_string(request.quantity)},
         {tag::transact_time, fix::timestamp_of(wall_us)}});
    if (request.ask != Ask::cancel) add(terms_of(request, price_step));
    return message;
}

fix::Outgoing mass_status_request(std::int64_t id) {
    return {'A',
            {{tag::mass_status_req_id, std::to_string(id)}, {tag::mass_status_req_type, "7"}},
            'F'};
}

}  // namespace headroom::fix_venue
