#include "fix/request_labels.h"

#include "fix_codec/tags.h"
#include "protocol/passed_fields.h"

namespace headroom::fix {
namespace {

// The PartyRoles of the originating, the executing and the entering trader. The first found counts.
constexpr std::array trader_roles{"11", "12", "36"};

Labels sender_of(const Incoming& request) {
    Labels labels{.cl_ord_id = request.field(tag::cl_ord_id)};
    for (const char* role : trader_roles) {
        std::string_view party;
        for (const Field& field : request.fields) {
            if (field.tag == tag::party_id) party = field.value;
            if (field.tag != tag::party_role || field.value != role) continue;
            labels.trader = party;
            labels.trader_role = role;
            return labels;
        }
    }
    labels.trader = request.field(tag::on_behalf_of_sub_id);
    if (labels.trader.empty()) labels.trader = request.field(tag::sender_sub_id);
    return labels;
}

// All but the one that `labels` has as its trader or its text already.
PassedFields passed_in(const Incoming& request, const Labels& labels) {
    PassedFields passed;
    for (const auto& [number, value] : request.fields) {
        const bool is_sub_id = number == tag::sender_sub_id || number == tag::on_behalf_of_sub_id;
        const bool is_kept = is_sub_id ? labels.trader_role.empty() && value == labels.trader
                                       : number == tag::text && value == labels.text;
        if (reach_of(number) != Reach::none && !(is_kept && value.size() <= Labels::bytes_max))
            passed.push_back({number, value});
    }
    return passed;
}

}  // namespace

Result<Labels> order_labels(const Incoming& request) {
    Labels labels = sender_of(request);
    if (request.field(tag::position_effect) == "O") labels.position_effect = "O";
    labels.locate_required = request.field(tag::locate_reqd);
    labels.destination = request.field(tag::ex_destination);
    labels.expire_time = request.field(tag::expire_time);
    if (std::max(labels.trader.size(), labels.destination.size()) > Labels::bytes_max) {
        return failure("a trader's id or an ExDestination(100) may have at most {} bytes",
                       Labels::bytes_max);
    }
    return arrange(passed_in(request, labels)).map([&](PassedFields fields) {
        labels.fields = std::move(fields);
        return std::move(labels);
    });
}

// No cancel is refused for its labels. It keeps as many of its fields as are sound and fit.
Labels cancel_labels(const Incoming& request) {
    Labels labels = sender_of(request);
    labels.text = request.field(tag::text);
    for (Labels::Field& field : passed_in(request, labels)) {
        labels.fields.push_back(std::move(field));
        if (!arrange(labels.fields)) labels.fields.pop_back();
    }
    labels.fields = arrange(labels.fields).value_or(PassedFields{});
    return labels;
}

}  // namespace headroom::fix
