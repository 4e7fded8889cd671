#include "operate/cancellers.h"

#include "operate/words.h"
#include "protocol/labels.h"

namespace headroom::operate {
namespace {

using records::Record;

// The clocks of an operator's machine and of a gateway's may differ by this much.
constexpr std::int64_t skew_max_ns = 1'000'000'000;
// A revision follows the cancels that it needs, unless it then fails.
constexpr std::int64_t revision_within_ns = 120'000'000'000;

// In the order of CancelCause.
constexpr std::array<std::pair<std::string_view, std::string_view>, 12> meanings{{
    {"the exchange", "the exchange ended it, or its time in force did"},
    {"", "a cancel request"},
    {"", "a mass cancel"},
    {"the cluster", "its gateway was lost, and it was to be cancelled on disconnect"},
    {"the cluster", "its account was in deficit"},
    {"an operator", "a kill switch, or the closing of its account"},
    {"an operator", "the day was closed"},
    {"an operator", "its last day was closed"},
    {"an operator", "its contract expired or changed"},
    {"the cluster", "it was reduce-only, and other fills left too little of the position"},
    {"the exchange node", "a tool told it to, or the venue had more of the order than was charged"},
    {"", ""},
}};

std::optional<CancelCause> cause_of(const Command& command) {
    if (command.kind == CommandKind::kill && command.flag != 0) return CancelCause::kill_switch;
    if (account_closed_by(command)) return CancelCause::kill_switch;
    if (command.kind == CommandKind::close_day) return CancelCause::day_closed;
    if (command.kind == CommandKind::revise || command.kind == CommandKind::open_day) {
        return CancelCause::contract_changed;
    }
    return std::nullopt;
}

}  // namespace

bool covers(const Command& command, const Record& answer, const Reference& reference) {
    if (const auto name = account_closed_by(command))
        return name == reference.name_of(answer.account);
    if (command.scope == Scope::instrument) return command.target == raw(answer.instrument);
    if (command.scope == Scope::account) return command.target == raw(answer.account);
    if (command.scope == Scope::gateway)
        return command.target == gateway_of(answer.token.incarnation);
    if (command.scope == Scope::trader) return command.desk == trader_in(answer.labels);
    if (command.scope == Scope::login) return false;
    if (command.scope == Scope::venue) {
        // If neither says, its exchange follows from the cluster's size.
        const std::uint32_t number = answer.venue != 0 || !reference.is_listed(answer.instrument)
                                         ? answer.venue
                                         : reference.contract(answer.instrument).exchange_number;
        return number == 0 || number == command.target + 1;
    }
    return command.scope == Scope::firm ||
           (reference.is_current(answer.account) &&
            command.desk == reference.desk_of(without_generation(answer.account)));
}

Cancellers::Cancellers(const Session& session) : session_(session) {
    for (const Command* command : session.actions()) {
        if (cause_of(*command)) commands_.push_back(*command);
    }
}

void Cancellers::offer(const Record& record, Incarnation writer) {
    if (record.kind != records::Kind::cancel_request) return;
    if (record.token.serial == 0)
        return mass_requests_[{gateway_of(writer), record.account}].push_back(record);
    requests_.try_emplace({gateway_of(writer), record.token}, record);
}

// Of several mass cancels, the first that followed the approval found the order.
const Record* Cancellers::request_for(const Record& report, const Record& approval) const {
    if (report.cause == CancelCause::request) {
        const auto found =
            requests_.find({report.asker, {report.token.incarnation, report.token.serial}});
        return found != requests_.end() ? &found->second : nullptr;
    }
    const auto found = mass_requests_.find({report.asker, approval.account});
    if (report.cause != CancelCause::mass_request || found == mass_requests_.end()) return nullptr;
    const Record* first = nullptr;
    for (const Record& each : found->second) {
        if (each.instrument != any_instrument && each.instrument != approval.instrument) continue;
        if (each.wall_us < approval.wall_us || each.wall_us > report.wall_us + skew_max_ns / 1000)
            continue;
        if (first == nullptr || each.wall_us < first->wall_us) first = &each;
    }
    return first;
}

// The one that is nearest in time to the report.
const Command* Cancellers::command_for(const Record& report, const Record& approval) const {
    const CancelCause cause =
        report.cause == CancelCause::date_passed ? CancelCause::day_closed : report.cause;
    const bool follows = cause == CancelCause::contract_changed;
    const std::int64_t report_ns = report.wall_us * 1000;
    const Command* nearest = nullptr;
    for (const Command& each : commands_) {
        const std::int64_t later_ns = each.wall_ns - report_ns;
        const bool is_near = follows ? std::abs(later_ns) < revision_within_ns
                                     : later_ns < skew_max_ns &&
                                           each.wall_ns > approval.wall_us * 1000 - skew_max_ns;
        if (cause_of(each) != cause || !is_near) continue;
        if (cause == CancelCause::kill_switch && !covers(each, approval, *session_.reference()))
            continue;
        if (nearest == nullptr || std::abs(later_ns) < std::abs(nearest->wall_ns - report_ns))
            nearest = &each;
    }
    return nearest;
}

Cancellers::Canceller Cancellers::of(const Record& report, const Record& approval) const {
    const auto [who, why] = meanings[raw(std::min(report.cause, CancelCause::unrecorded))];
    const auto with = [why = why](const std::string& words) {
        return words.empty() ? std::string(why) : fmt::format("{}: {}", why, words);
    };
    if (report.cause == CancelCause::request || report.cause == CancelCause::mass_request) {
        const Record* request = request_for(report, approval);
        if (request == nullptr)
            return {fmt::format("a caller of gateway:{}", report.asker), with({})};
        const Labels labels = unpack_labels(request->labels);
        return {sender_in(labels), with(labels.text)};
    }
    const Command* command = command_for(report, approval);
    if (command == nullptr) return {std::string(who), with({})};
    return {"operator " + command->who, with(command->why)};
}

std::string Cancellers::sender_in(const Labels& labels) {
    std::string text;
    for (const auto& [name, value] : {std::pair{"client", labels.client},
                                      {"trader", labels.trader},
                                      {"ClOrdID", labels.cl_ord_id}}) {
        if (!value.empty()) text += fmt::format("{}{} {}", text.empty() ? "" : ", ", name, value);
    }
    return text;
}

}  // namespace headroom::operate
