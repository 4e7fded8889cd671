#include "workload/faults.h"

#include <algorithm>
#include <array>

#include "csv/reader.h"
#include "csv/writer.h"
#include "workload/folder.h"

namespace headroom::workload {
namespace {

const std::initializer_list<std::string_view> action_names{
    "kill",  "start",       "pause",  "resume",  "cut",       "heal",
    "wipe",  "rollback",    "cut_in", "cut_out", "slow_link", "slow_disk",
    "drift", "stall_fills", "vouch",  "correct", "restart",   "revoke"};

constexpr std::array<std::string_view, 11> roles{"gateway", "ledger",  "keeper",   "risk",
                                                 "prices",  "etcd",    "exchange", "feed",
                                                 "site",    "account", "centre"};

double usual_amount(Action action) {
    if (action == Action::drift) return 10'000;
    if (action == Action::stall_fills) return 500;
    return action == Action::slow_link || action == Action::slow_disk ? 20 : 0;
}

Result<> check_node(const Fault& fault, bool has_adapters) {
    const std::string_view index =
        std::string_view(fault.node).substr(std::min(fault.node.size(), fault.role().size() + 1));
    const bool numbered = !index.empty() && index.size() < 10 &&
                          index.find_first_not_of("0123456789") == std::string_view::npos;
    if (std::find(roles.begin(), roles.end(), fault.role()) == roles.end() ||
        !(numbered || fault.node == "ledger:leader")) {
        return failure(
            "'{}' is not gateway:N, ledger:N, ledger:leader, keeper:N, risk:N, prices:N, etcd:N, "
            "exchange:N, feed:N or site:N",
            fault.node);
    }
    if (fault.role() == "site" && fault.action > Action::heal) {
        return failure("a site can be killed, paused or cut off, no more");
    }
    if ((fault.action == Action::correct) != (fault.role() == "account")) {
        return failure("correct goes with account:N, and nothing else does");
    }
    constexpr std::array restarted{"centre", "ledger", "keeper", "risk", "prices"};
    if (fault.action == Action::restart ? std::ranges::count(restarted, fault.role()) == 0
                                        : fault.role() == "centre") {
        return failure(
            "restart goes with a ledger, keeper, risk worker or relay, or with centre:0 "
            "for all of those, and nothing else goes with centre:0");
    }
    if (fault.action == Action::revoke && fault.role() != "gateway") {
        return failure("only a gateway's key can be revoked");
    }
    if (fault.action == Action::vouch && fault.role() != "keeper") {
        return failure("only a keeper can be vouched for");
    }
    if (fault.role() == "etcd" && fault.action >= Action::slow_link) {
        return failure(
            "an etcd member can be killed, paused, cut off, wiped or rolled back, no more");
    }
    const bool exchange = fault.role() == "exchange";
    if (fault.action == Action::stall_fills && !exchange) {
        return failure("only an exchange can stall its fills");
    }
    if (exchange && !has_adapters &&
        (fault.action == Action::kill || fault.action == Action::wipe ||
         fault.action == Action::rollback)) {
        return failure("an exchange stands for the outside world, and never loses its orders");
    }
    return {};
}

}  // namespace

std::string_view name_of(Action action) {
    return action_names.begin()[static_cast<std::size_t>(action)];
}

Result<std::vector<Fault>> read_faults(const std::filesystem::path& file, bool has_adapters) {
    enum : std::size_t { time_us, action, node, amount };
    csv::Reader rows(file, {{"time_us", true, csv::Holds::number},
                            {"action"},
                            {"node"},
                            {"amount", false, csv::Holds::number}});
    std::vector<Fault> faults;
    std::int64_t last_us = 0;
    while (rows.next()) {
        Fault fault{.time_us = read_time(rows, time_us, last_us),
                    .action = static_cast<Action>(rows.choice(action, action_names)),
                    .node = std::string(rows.text(node))};
        fault.amount = rows.empty(amount) ? usual_amount(fault.action) : rows.number(amount);
        if (fault.amount < (fault.action == Action::drift ? -500'000 : 0) ||
            fault.amount > 500'000) {
            rows.fail(amount, "is out of range");
        }
        if (const auto valid = check_node(fault, has_adapters); !valid)
            rows.fail(node, valid.error());
        faults.push_back(std::move(fault));
    }
    return rows.status().map([&] { return std::move(faults); });
}

Result<> write_faults(const std::vector<Fault>& faults, const std::filesystem::path& file) {
    csv::Writer rows(file, {"time_us", "action", "node", "amount"});
    for (const Fault& fault : faults) {
        rows.integer(fault.time_us).text(name_of(fault.action)).text(fault.node);
        (fault.amount == 0 ? rows.blank() : rows.number(fault.amount)).end_row();
    }
    return rows.finish();
}

}  // namespace headroom::workload
