#include "operate/session.h"

#include <thread>

#include "csv/reference_files.h"
#include "runtime/clock.h"

namespace headroom::operate {
namespace {

// Short, so that a shard with no leader delays a kill switch on the others by little.
constexpr Duration attempt_timeout = 250ms;
constexpr Duration ask_again_after = 2ms;
constexpr Duration stopgap_after = 1s;

ShardQuery brief_query(std::uint32_t shard) { return {.shard = shard, .brief = 1}; }

template <class Item>
Result<> extend(std::shared_ptr<const Reference>& reference, const std::vector<Item>& items) {
    auto extended = std::make_shared<Reference>(*reference);
    for (const Item& item : items) {
        if (const auto id = extended->add(item); !id)
            return failure("the reference files are not this cluster's: {}", id.error());
    }
    reference = std::move(extended);
    return {};
}

}  // namespace

Session::Session(const config::ClusterFile& file, runtime::Client client,
                 std::shared_ptr<const Reference> founding)
    : file_(file),
      client_(std::move(client)),
      reference_(std::move(founding)),
      controls_(file.settings.controls),
      lists_(file.settings.topology.shards) {}

Result<Session> Session::open(const config::ClusterFile& file,
                              std::shared_ptr<const Reference> founding) {
    if (!founding) {
        auto loaded = csv::load_reference(file.reference_folder);
        if (!loaded) return tl::unexpected(loaded.error());
        founding = std::make_shared<Reference>(std::move(*loaded));
    }
    auto client = cluster::connect(file);
    if (!client) return tl::unexpected(client.error());
    return Session(file, std::move(*client), std::move(founding));
}

Result<> Session::learn(std::uint32_t shard, Command command) {
    Result<> learnt;
    if (shard == 0 && command.kind == CommandKind::add_accounts)
        learnt = extend(reference_, command.accounts);
    if (shard == 0 && command.kind == CommandKind::add_instruments)
        learnt = extend(reference_, command.instruments);
    return learnt.map([&] {
        lists_[shard].ids.insert(command.id);
        lists_[shard].commands.push_back(std::move(command));
    });
}

Result<runtime::Reply<ShardView>> Session::look(ShardQuery query, Duration timeout) {
    query.with_commands = 1;
    query.first_command = static_cast<std::uint32_t>(lists_[query.shard].commands.size());
    auto reply = client_.ask<ShardView>(file_.replicas(query.shard), query, timeout,
                                        [&](const ShardView& view) { return view.query == query; });
    cut_off_ = !reply;
    if (!reply) return failure("shard {} has no leader; is the cluster up?", query.shard);
    for (Command& command : std::exchange(reply->message.commands, {})) {
        if (auto learnt = learn(query.shard, std::move(command)); !learnt)
            return tl::unexpected(learnt.error());
    }
    if (query.shard == 0) controls_ = reply->message.controls;
    return std::move(*reply);
}

Result<> Session::refresh(Duration timeout) {
    return look(brief_query(0), timeout).map([](const auto&) {});
}

Result<> Session::refresh_every_shard(Duration timeout) {
    // Shard 0 comes last, so that it names all that the others' commands refer to.
    for (std::uint32_t shard = shards(); shard-- > 0;) {
        if (auto view = look(brief_query(shard), timeout); !view)
            return tl::unexpected(view.error());
    }
    return {};
}

Result<std::vector<AccountDetail>> Session::details(std::uint32_t shard,
                                                    std::vector<AccountId> accounts,
                                                    Duration timeout) {
    const auto is_answer = [&](const AccountView& view) {
        return view.shard == shard && view.accounts.size() == accounts.size() &&
               (accounts.empty() || view.accounts.front().row.account == accounts.front());
    };
    auto reply = client_.ask<AccountView>(file_.replicas(shard), AccountQuery{shard, accounts},
                                          timeout, is_answer);
    if (!reply) return failure("shard {} did not answer", shard);
    return std::move(reply->message.accounts);
}

std::optional<CommandReply> Session::send(const CommandRequest& request, Duration timeout) {
    const auto reply = client_.ask<CommandReply>(
        file_.replicas(request.shard), request, timeout, [&](const CommandReply& each) {
            return each.shard == request.shard && each.id == request.command.id;
        });
    return reply ? std::optional(reply->message) : std::nullopt;
}

Result<std::size_t> Session::catch_up(std::uint32_t shard) {
    if (commands_lacking(shard) == 0) return 0;
    if (auto view = look(brief_query(shard), attempt_timeout); !view)
        return tl::unexpected(view.error());
    std::size_t copied = 0;
    for (const Command& command : lists_[0].commands) {
        if (names_one_account(command) || lists_[shard].ids.contains(command.id)) continue;
        const auto reply = send({shard, command}, attempt_timeout);
        if (!reply || reply->state == CommandState::rejected)
            return failure("shard {} did not take command {:016x}", shard, command.id);
        lists_[shard].ids.insert(command.id);
        ++copied;
    }
    return copied;
}

std::size_t Session::repair() {
    std::size_t copied = 0;
    if (!refresh(attempt_timeout)) return copied;
    for (std::uint32_t shard = 1; shard < shards(); ++shard) copied += catch_up(shard).value_or(0);
    return copied;
}

// Asking is repeating the command, which is in order only where the shard already has it.
bool Session::is_in_force(std::uint32_t shard, const Command& command) {
    if (!names_one_account(command) && !lists_[shard].ids.contains(command.id)) return false;
    const auto reply = send({shard, command}, attempt_timeout);
    return reply && reply->state == CommandState::in_force;
}

Receipt Session::decide(const CommandRequest& request, Duration timeout) {
    const Instant deadline = runtime::now() + timeout;
    const Command& command = request.command;
    const bool urgent = command.kind == CommandKind::kill && !names_one_account(command);
    auto decision = send(request, urgent ? std::min(timeout / 2, stopgap_after) : timeout);
    Receipt receipt{.id = command.id};
    while (!decision && urgent && runtime::now() < deadline) {
        Command stopgap = command;
        stopgap.id = ~command.id;
        for (std::uint32_t shard = 1; shard < shards(); ++shard) {
            const auto reply = send({shard, stopgap}, attempt_timeout);
            if (reply && reply->state == CommandState::in_force)
                receipt.shards_stopped.insert(shard);
        }
        decision = send(request, attempt_timeout);
    }
    if (decision) {
        receipt.state = decision->state;
        receipt.error = decision->error;
    }
    return receipt;
}

Receipt Session::submit(CommandRequest request, Duration timeout) {
    const Instant start = runtime::now();
    const Command& command = request.command;
    const bool for_one = names_one_account(command);
    request.shard = for_one ? file_.settings.topology.shard_of(AccountId{command.target}) : 0;
    Receipt receipt = decide(request, timeout);
    if (!receipt.state || receipt.state == CommandState::rejected) return receipt;

    auto& waiting = receipt.shards_waiting;
    for (std::uint32_t shard = 0; shard < shards(); ++shard) {
        if (!for_one || shard == request.shard) waiting.push_back(shard);
    }
    const auto is_copied = [&](const List& list) { return list.ids.contains(command.id); };
    while (true) {
        if (!for_one && !std::all_of(lists_.begin(), lists_.end(), is_copied)) repair();
        std::erase_if(waiting, [&](std::uint32_t shard) { return is_in_force(shard, command); });
        receipt.elapsed = runtime::now() - start;
        if (waiting.empty() || receipt.elapsed >= timeout) break;
        std::this_thread::sleep_for(std::max(ask_again_after, receipt.elapsed / 20));
    }
    receipt.state = waiting.empty() ? CommandState::in_force : CommandState::saved;
    return receipt;
}

std::size_t Session::commands_lacking(std::uint32_t shard) const {
    return std::count_if(
        lists_[0].commands.begin(), lists_[0].commands.end(), [&](const Command& command) {
            return !names_one_account(command) && !lists_[shard].ids.contains(command.id);
        });
}

std::vector<const Command*> Session::actions() const {
    std::vector<const Command*> all;
    std::set<std::uint64_t> listed;
    for (std::uint32_t shard = 0; shard < shards(); ++shard) {
        for (const Command& command : lists_[shard].commands) {
            const bool superseded = shard != 0 && lists_[0].ids.contains(~command.id);
            if (!superseded && listed.insert(command.id).second) all.push_back(&command);
        }
    }
    std::stable_sort(all.begin(), all.end(),
                     [](const Command* a, const Command* b) { return a->wall_ns < b->wall_ns; });
    return all;
}

}  // namespace headroom::operate
