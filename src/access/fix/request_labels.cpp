#include "fix/request_labels.h"

#include <fmt/format.h>

#include "base/parse.h"
#include "client/names.h"
#include "fix/tag_set.h"
#include "fix_codec/tags.h"
#include "protocol/instructions.h"
#include "protocol/passed_fields.h"

namespace headroom::fix {
namespace {

// The PartyRoles of the originating, the executing and the entering trader. The first found counts.
constexpr std::array trader_roles{"11", "12", "36"};

void read_sender(const Incoming& request, Labels& labels) {
    labels.cl_ord_id = request.field(tag::cl_ord_id);
    for (const char* role : trader_roles) {
        if (request.field(tag::party_role).empty()) break;
        std::string_view party;
        for (const Field& field : request.fields) {
            if (field.tag == tag::party_id) party = field.value;
            if (field.tag != tag::party_role ||
                parse_number<int>(field.value) != parse_number<int>(role))
                continue;
            labels.trader = party;
            labels.trader_role = role;
            return;
        }
    }
    labels.trader = request.field(tag::on_behalf_of_sub_id);
    if (labels.trader.empty()) labels.trader = request.field(tag::sender_sub_id);
}

// All but the one that `labels` has as its trader or its text already.
PassedFields passed_in(const Incoming& request, const Labels& labels) {
    static const TagSet is_passed = TagSet::of(
        [](int tag) { return reach_of(tag) != FieldReach::none && !is_instruction(tag); });
    PassedFields passed;
    for (const auto& [number, value] : request.fields) {
        if (!is_passed(number)) continue;
        const bool is_sub_id = number == tag::sender_sub_id || number == tag::on_behalf_of_sub_id;
        const bool is_kept = is_sub_id ? labels.trader_role.empty() && value == labels.trader
                                       : number == tag::text && value == labels.text;
        if (!is_kept || value.size() > Labels::bytes_max) passed.push_back({number, value});
    }
    return passed;
}

// Empty if it asks for nothing that the check has not understood.
std::string instruction_in(const Field& field) {
    std::string value = field.value;
    switch (field.tag) {
        case tag::ord_type:
            return value == "P" ? value : "";
        case tag::max_floor:
            return client::parse_decimal(value) == 0 ? "0" : "";
        case tag::min_qty:
            return client::parse_decimal(value) == 0 ? "" : value;
        case tag::exec_inst:
            if (value.find_first_not_of("6Qo ") == std::string::npos) return {};
            // Headroom itself cancels on a disconnect.
            if (std::erase(value, 'Q') + std::erase(value, 'o') == 0) return value;
            std::erase(value, ' ');
            return fmt::format("{}", fmt::join(value, " "));
        default:
            return value;
    }
}

void add_instructions(const Incoming& request, PassedFields& passed) {
    static const TagSet is_standard = TagSet::of([](int tag) { return is_instruction(tag); });
    for (const Field& field : request.fields) {
        if (field.tag < TagSet::tags_below ? !is_standard(field.tag) : !is_instruction(field.tag))
            continue;
        if (std::string value = instruction_in(field); !value.empty())
            passed.push_back({field.tag, std::move(value)});
    }
}

}  // namespace

Result<> read_order_labels(const Incoming& request, Labels& labels) {
    read_sender(request, labels);
    if (request.field(tag::position_effect).starts_with('O')) labels.position_effect = "O";
    labels.locate_required = request.field(tag::locate_reqd);
    labels.destination = request.field(tag::ex_destination);
    labels.expire_time = request.field(tag::expire_time);
    if (std::max(labels.trader.size(), labels.destination.size()) > Labels::bytes_max) {
        return failure("a trader's id or an ExDestination(100) may have at most {} bytes",
                       Labels::bytes_max);
    }
    PassedFields passed = passed_in(request, labels);
    add_instructions(request, passed);
    if (passed.empty()) return {};
    return arrange(passed).map([&](PassedFields fields) { labels.fields = std::move(fields); });
}

bool has_instructions(const Labels& labels) {
    return std::ranges::any_of(labels.fields,
                               [](const auto& each) { return is_instruction(each.tag); });
}

// No cancel is refused for its labels. It keeps as many of its fields as are sound and fit.
Labels cancel_labels(const Incoming& request) {
    Labels labels;
    read_sender(request, labels);
    labels.text = request.field(tag::text);
    for (Labels::Field& field : passed_in(request, labels)) {
        labels.fields.push_back(std::move(field));
        if (!arrange(labels.fields)) labels.fields.pop_back();
    }
    labels.fields = arrange(labels.fields).value_or(PassedFields{});
    return labels;
}

}  // namespace headroom::fix
