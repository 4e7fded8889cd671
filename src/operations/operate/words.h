// How commands, states and amounts are put to people.
#pragma once

#include "operate/what_if.h"

#include "protocol/names.h"

namespace headroom::operate {

// In the order of Scope.
inline constexpr std::array<std::string_view, 8> scope_names{
    "account", "desk", "gateway", "firm", "symbol", "trader", "login", "venue"};

std::string money_text(Money money);          // 1,234.50
std::string time_text(std::int64_t wall_ns);  // 2027-01-05T12:00:00.000000Z
std::string id_text(std::uint64_t id);
std::string_view report_name(ReportKind kind);
// An id that the reference does not have is written as #12.
std::string account_name(const Reference& reference, AccountId id);
// The name of the account that a close-account closes. Its head has only the words.
std::optional<std::string> account_closed_by(const Command& command);
// By the full id that a command or a gateway's record has.
std::string recorded_name(const Reference& reference, AccountId full);
std::string symbol_of(const Reference& reference, InstrumentId id);

std::string_view state_name(HolderState state);
std::string_view why_held(HolderState state);
// Nobody knows how much of its budget is spent.
inline bool is_silent(HolderState state) {
    return state != HolderState::leased && state != HolderState::adopted;
}
// For an AccountRow's `stop`. It follows "as".
std::string_view why_stopped(Reason stop);
inline constexpr std::array<std::string_view, 8> flag_names{
    "deficit", "killed",        "stopped", "held_fills",
    "shocked", "limit_pending", "opening", "close_only"};
std::vector<std::string_view> flags_of(const AccountRow& row);
std::string_view meaning_of(Reason reason);

std::string describe(const Controls& controls);
std::string describe(const Command& command, const Reference& reference);
std::string describe(const HaltRow& halt, const Reference& reference);
std::string describe(const Receipt& receipt);
// What the order needed, and what was left.
std::string describe(const TraderRow& trader);  // Its limit.
std::string describe(const DenialRow& denial);
// The name, number or nothing that a request gives as its `target`.
std::string target_of(const HaltRow& halt, const Reference& reference);
std::string fit_text(const OrderFit& order);
std::string largest_text(const ledger::LargestOrder& largest);
// Sentences on whatever makes its figures less than exact.
std::vector<std::string> notes_on(const WhatIf& what_if);
// These are whole lines.
std::string describe(const AccountNote& note, const Reference& reference);
std::string describe(const AccountReport& report, const Reference& reference);
std::string describe(const WhatIf& what_if);

}  // namespace headroom::operate
