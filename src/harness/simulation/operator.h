// An operator's tool inside the simulated cluster. It repeats each request until it is answered.
#pragma once

#include <map>
#include <set>

#include "history/history.h"
#include "ledger/room_view.h"
#include "protocol/kept_kill.h"
#include "protocol/moves.h"
#include "protocol/open_lots.h"
#include "venue/control.h"
#include "world/world.h"

namespace headroom::sim {

class Operator final : public Node {
public:
    static constexpr NodeId id{Role::tool, 0};

    struct Given {
        Command command;
        Duration given_at{};
        Duration finished_at = Duration::max();
        bool is_rejected = false;
    };

    Operator(World& world, const Topology& topology) : world_(world), topology_(topology) {}

    // Any ledger may lead any shard from now on.
    void on_ledgers_added(std::uint32_t count) { ledgers_added_ += count; }

    // These return at once.
    std::uint64_t command(Command command);
    void repeat(std::uint64_t command);
    // `then` is told how it has ended.
    void move(MoveRequest request, std::function<void(MoveState)> then = {});
    [[nodiscard]] bool is_moving() const { return !moving_.empty(); }
    void control(std::uint32_t exchange, venue::ExchangeControl control);
    void trade_outside(venue::OutsideTrade trade);
    // Empty unless some shard has rejected the command.
    [[nodiscard]] std::string error_of(std::uint64_t id) const {
        return errors_.contains(id) ? errors_.at(id) : "";
    }
    // Every shard concerned has said that the command is in force, or has rejected it.
    [[nodiscard]] bool finished(std::uint64_t command) const;
    // As every shard concerned has said.
    [[nodiscard]] bool changed_nothing(std::uint64_t command) const {
        return !changers_.contains(command);
    }
    // As a tool that reaches its timeout does.
    void give_up() { requests_.clear(); }
    [[nodiscard]] bool idle() const { return requests_.empty(); }
    [[nodiscard]] const std::vector<Given>& given() const { return given_; }

    // These run the world until the answer comes, so don't call them from one of its events.
    std::optional<ShardView> shard(std::uint32_t shard, ShardQuery query = {.with_accounts = 1});
    // Says of each stock that waits as if it had split that its move is real, as the alert asks.
    void confirm_doubted_prices();
    std::optional<std::vector<AccountDetail>> accounts(std::size_t count);
    std::optional<AccountDetail> account(AccountId account);  // Only this has its terms.
    std::optional<GatewayView> gateway(std::uint32_t gateway);
    std::optional<ActivityView> activity(std::uint32_t gateway, AccountId account);
    std::optional<OpenLotsView> open_lots(std::uint32_t gateway, AccountId account);
    std::optional<ledger::RoomView> room(ledger::RoomQuery query);
    std::optional<CreditView> credit();
    std::optional<venue::ExchangeView> exchange(std::uint32_t exchange,
                                                venue::ExchangeAction action = {});

    void on_message(Instant now, NodeId from, Frame frame) override;
    Instant on_tick(Instant now) override;

private:
    // The answer that ends a request: its type, its shard or sender, and the request's id.
    using Key = std::tuple<MessageType, std::uint32_t, std::uint64_t>;
    struct Request {
        std::vector<NodeId> receivers;
        MessageType type = 0;
        Buffer body;
    };

    [[nodiscard]] std::vector<NodeId> replicas_of(std::uint32_t shard) const;
    template <class Message>
    void post(Key key, std::vector<NodeId> receivers, const Message& message);
    void send(const Command& command, bool is_repeat);
    void on_reply(const CommandReply& reply, Key& key);
    // As the real tool does, if a kill is not in force soon.
    void have_kept(const Command& kill, bool is_repeat);
    template <class Reply>
    std::optional<Reply> await(Key key);

    World& world_;
    Topology topology_;
    Placement placement_{topology_};                                  // As shards have answered.
    std::map<std::uint64_t, std::function<void(MoveState)>> moving_;  // By attempt.
    bool has_moved_any_ = false;
    std::uint32_t ledgers_added_ = 0;
    std::map<Key, Request> requests_;
    std::vector<Given> given_;
    std::map<std::uint64_t, std::string> errors_;
    std::set<std::uint64_t> changers_;
    std::set<std::uint64_t> repeated_;
    std::map<std::uint64_t, KeptAnswers> keeping_;  // By the id of the kill.
    Buffer view_;                                   // The last one that was waited for.
    std::optional<Key> awaited_;
    std::uint64_t next_id_ = 1;
    std::uint64_t attempts_ = 1'000'000;  // Tests give lower numbers to requests of their own.
    Instant repeat_at_;
};

}  // namespace headroom::sim
