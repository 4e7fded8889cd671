#include "fix/request_labels.h"

#include "fix/tags.h"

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

}  // namespace

Result<Labels> order_labels(const Incoming& request) {
    Labels labels = sender_of(request);
    if (request.field(tag::position_effect) == "O") labels.position_effect = "O";
    labels.locate_required = request.field(tag::locate_reqd);
    labels.destination = request.field(tag::ex_destination);
    labels.expire_time = request.field(tag::expire_time);
    if (std::max(labels.trader.size(), labels.destination.size()) <= Labels::bytes_max)
        return labels;
    return failure("a trader's id or an ExDestination(100) may have at most {} bytes",
                   Labels::bytes_max);
}

Labels cancel_labels(const Incoming& request) {
    Labels labels = sender_of(request);
    labels.text = request.field(tag::text);
    return labels;
}

}  // namespace headroom::fix
