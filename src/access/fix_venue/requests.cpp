#include "fix_venue/requests.h"

#include "base/units.h"
#include "client/names.h"
#include "fix/messages.h"
#include "protocol/collar.h"
#include "protocol/instructions.h"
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
constexpr int multi_leg_rpt_type_req = 563;
constexpr int mass_status_req_id = 584;
constexpr int mass_status_req_type = 585;
}  // namespace tag

constexpr std::array types{'D', 'G', 'F', 'H'};

// Takes fields as a fix::Body does.
struct FieldList {
    FieldList& add(int tag, std::string_view value) {
        return fields.push_back({tag, std::string(value)}), *this;
    }
    FieldList& add(int tag, char letter) { return add(tag, std::string{letter}); }
    FieldList& add(int tag, std::integral auto number) { return add(tag, std::to_string(number)); }
    FieldList& add(int tag, Price price) { return add(tag, decimal_of(price)); }

    Fields fields;
};

// SecurityID always has the firm's own symbol, for a venue that shares it.
void add_security(auto& out, const adapter::Security& security) {
    if (security.kind == SecurityKind::stock) return void(out.add(tag::symbol, security.symbol));
    const bool is_future = security.kind == SecurityKind::future;
    std::string date = security.expiry;
    // A venue's own description of a future may add a day to its month.
    std::string month = is_future ? date.substr(0, date.find(' ')) : security.month;
    std::erase(date, '-');
    std::erase(month, '-');
    out.add(tag::symbol, date.empty() ? security.symbol : security.underlying)
        .add(tag::security_id, security.symbol)
        .add(tag::security_id_source, security.symbol.empty() ? "" : "8")
        .add(tag::security_type, is_future ? "FUT" : "OPT")
        .add(tag::maturity_month_year, month);
    if (is_future) return;
    const bool is_call = security.kind == SecurityKind::call;
    out.add(tag::cfi_code, is_call ? "OCXXXX" : "OPXXXX")
        .add(tag::put_or_call, is_call ? '1' : '0')
        .add(tag::strike_price, security.strike)
        .add(tag::maturity_date, date);
}

const char* side_of(const auto& request) {
    constexpr std::array sales{"2", "5", "6"};
    return request.side == Side::buy ? "1" : sales.at(request.short_sale);
}

// The group of a NewOrderMultileg, in FIX's order.
Fields legs_of(const Request& request) {
    constexpr std::array<std::pair<int, int>, 8> leg_tags{{{tag::symbol, 600},
                                                           {tag::security_id, 602},
                                                           {tag::security_id_source, 603},
                                                           {tag::cfi_code, 608},
                                                           {tag::security_type, 609},
                                                           {tag::maturity_month_year, 610},
                                                           {tag::maturity_date, 611},
                                                           {tag::strike_price, 612}}};
    constexpr int no_legs = 555, ratio = 623, side = 624, position_effect = 564, ref_id = 654;
    FieldList group;
    group.add(no_legs, request.legs.size());
    for (int number = 0; const adapter::Leg& leg : request.legs) {
        FieldList alone;
        add_security(alone, leg.security);
        for (const auto& [own, as_leg] : leg_tags) {
            const auto found = std::ranges::find(alone.fields, own, &fix::Field::tag);
            if (found != alone.fields.end()) group.add(as_leg, found->value);
        }
        group.add(ratio, leg.ratio)
            .add(side, side_of(leg))
            .add(position_effect, leg.closes ? "C" : leg.position_effect)
            .add(ref_id, ++number);
    }
    std::erase_if(group.fields, [](const fix::Field& field) { return field.value.empty(); });
    return std::move(group.fields);
}

Price limit_of(const Request& request, Price step) {
    if (!request.is_market || request.tick != Price{}) return request.price;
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
    constexpr std::array least{FieldReach::orders, FieldReach::orders, FieldReach::cancels,
                               FieldReach::questions};
    Fields fields;
    for (const auto& [number, value] : arrange(passed).value_or(labels.fields)) {
        if (reach_of(number) >= least.at(raw(request.ask)) && !is_instruction(number))
            fields.push_back({number, value});
    }
    if (labels.trader_role.empty() &&
        std::ranges::count(fields, tag::sender_sub_id, &fix::Field::tag) == 0)
        fields.push_back({tag::sender_sub_id, labels.trader});
    return fields;
}

// A market order goes as a limit order at its collar, since that is all that it was charged for.
void add_terms(auto& out, const Request& request, Price price_step) {
    const Handling& handling = request.handling;
    const Labels& labels = request.labels;
    out.add(tag::handl_inst, '1')
        .add(tag::ord_type, handling.is_stop() ? '4' : '2')
        .add(tag::price, limit_of(request, price_step))
        .add(tag::time_in_force, fix::times_in_force.at(raw(handling.time_in_force)))
        .add(tag::expire_time, labels.expire_time)
        .add(tag::position_effect, request.closes ? "C" : labels.position_effect)
        .add(tag::locate_reqd, labels.locate_required)
        .add(tag::ex_destination, labels.destination);
    if (labels.expire_time.empty()) out.add(tag::expire_date, fix::expire_date_of(handling));
    if (handling.is_stop()) out.add(tag::stop_px, handling.stop_price);
    if (handling.post_only) out.add(tag::exec_inst, '6');
    if (handling.display_quantity != 0) out.add(tag::max_floor, handling.display_quantity);
    if (request.venue_data != 0) out.add(tag::venue_data, request.venue_data);
}

// All but its senders.
void add_request(auto& out, const Request& request, Price price_step, std::string_view time) {
    out.add(tag::cl_ord_id, request.id)
        .add(tag::account, request.account)
        .add(tag::side, side_of(request));
    if (const adapter::Security& security = request.security; request.legs.empty()) {
        add_security(out, security);
    } else {
        out.add(tag::symbol, security.underlying.empty() ? security.symbol : security.underlying)
            .add(tag::security_type, "MLEG");
    }
    // With an OrderID, a venue might answer for an amend that it never got.
    if (request.ask == Ask::status) return;
    out.add(tag::orig_cl_ord_id, request.replaces)
        .add(tag::order_id, request.venue_id)
        .add(tag::order_qty, request.quantity)
        .add(tag::transact_time, time);
    if (request.ask != Ask::cancel) add_terms(out, request, price_step);
}

// They come last, and so overrule the plain terms. But they undo nothing that was checked.
void add_instructions(const Request& request, fix::Outgoing& message) {
    const Handling& handling = request.handling;
    for (const Labels::Field& field : request.labels.fields) {
        if (!is_instruction(field) || (field.tag == tag::ord_type && handling.is_stop()) ||
            (field.tag == tag::max_floor && handling.display_quantity != 0))
            continue;
        const bool lacks_post_only = field.tag == tag::exec_inst && handling.post_only &&
                                     field.value.find('6') == std::string::npos;
        (is_grouped_instruction(field.tag) ? message.group : message.fields)
            .push_back({field.tag, lacks_post_only ? "6 " + field.value : field.value});
    }
}

fix::Outgoing message_at(const Request& request, Price price_step, std::string_view time) {
    FieldList list{senders_of(request)};
    add_request(list, request, price_step, time);
    fix::Outgoing message{types.at(raw(request.ask)), std::move(list.fields)};
    if (type_of(request).size() != 1) {
        message.fields.push_back({tag::multi_leg_rpt_type_req, "1"});  // The whole, and each leg.
        message = {'A', std::move(message.fields), 'B', legs_of(request)};
    }
    if (request.ask <= Ask::amend) add_instructions(request, message);
    return message;
}

}  // namespace

std::string_view type_of(const Request& request) {
    if (request.ask == Ask::order && !request.legs.empty()) return "AB";
    return {&types.at(raw(request.ask)), 1};
}

char put_request(fix::Body& body, const Request& request, Price price_step, std::string_view time) {
    const Labels& labels = request.labels;
    if (labels.fields.empty() && labels.trader_role.empty() && request.legs.empty()) {
        add_request(body.add(tag::sender_sub_id, labels.trader), request, price_step, time);
    } else {
        body.add_fields(message_at(request, price_step, time));  // That puts them in FIX's order.
    }
    return types.at(raw(request.ask));
}

fix::Outgoing message_for(const Request& request, Price price_step, std::int64_t wall_us) {
    return message_at(request, price_step, fix::timestamp_of(wall_us));
}

fix::Outgoing mass_status_request(std::int64_t id) {
    return {'A',
            {{tag::mass_status_req_id, std::to_string(id)}, {tag::mass_status_req_type, "7"}},
            'F'};
}

}  // namespace headroom::fix_venue
