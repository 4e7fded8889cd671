// One gateway's machine and its clients: the shipped check and agent, called as the library calls
// them, with every order and answer recorded for the audit.
#pragma once

#include <deque>

#include "headroom/gateway.h"
#include "history/client_log.h"
#include "model/model.h"
#include "simulation/post.h"

namespace headroom::sim {

// What a client knows about an order, an amend or a retry.
struct Ticket {
    Order order;
    Duration sent_at{};
    std::optional<Answer> answer;
    Duration decided_at{};
    std::optional<ReportKind> last_report;
    bool has_bare_fill = false;  // One came without what a real venue says of it.
    std::string trader;
    Standing replaced;

    [[nodiscard]] bool approved() const { return answer && answer->reason == Reason::none; }
};

class Terminal {
public:
    Terminal(World& world, history::Recorder& recorder, const Settings& settings,
             const Reference& firm, const model::Model& model, std::uint32_t index, Post* post);
    ~Terminal();

    // A new process. It finds the last one's ring, unless the machine was lost in between.
    [[nodiscard]] std::unique_ptr<Node> boot(Host& host);
    void lose_machine();
    // While it is down: it moves to its other machine, and leaves the ring behind.
    void change_machine() { std::swap(memory_, other_memory_); }
    // While set, pausing the node stops only the agent, and checks go on.
    void set_agent_only_pause(bool set) { agent_only_pause_ = set; }
    // For so long, orders are refused on the client's side.
    void keep_clients_away(Duration time) { clients_away_until_ = world_.now() + time; }

    // From now on most new orders that name no venue get one of the first `count`, at random.
    void scatter_orders(std::uint32_t count) { venues_ = count; }

    // From now on a third of the orders have some, and a third of those one that no venue lists.
    void give_instructions() { gives_instructions_ = true; }
    // The next order goes as it is. Any other is moved to its contract's tick.
    void miss_a_tick() { misses_a_tick_ = true; }

    [[nodiscard]] bool ready() const;
    [[nodiscard]] bool has_waiting_orders() const;
    // Whether the lease would let an order pass, were one sent now.
    [[nodiscard]] bool could_approve(Incarnation incarnation, std::uint32_t shard) const;
    [[nodiscard]] Incarnation incarnation() const;  // Zero while it is down.
    [[nodiscard]] std::optional<Money> room_left(const Ticket& blocked) const;
    [[nodiscard]] std::string limit_named(const Ticket& blocked) const;

    // Gives the order the next id. A dead or paused gateway is refused on the client's side.
    const Ticket& send(Order order, Duration patience = {}, const std::string& trader = {});
    // Marks the orders as the legs of one spread at this net price, and sends them in turn.
    std::vector<const Ticket*> send_spread(std::vector<Order> legs, Price net,
                                           Duration patience = {});
    // As a front end would, it tells the check what the order was approved at.
    const Ticket& amend(const Ticket& old, Order order, Duration patience = {});
    // Sends the order again under the same id.
    const Ticket& retry(const Ticket& first);
    void cancel(const Token& token);
    void cancel_all(AccountId account, InstrumentId instrument);

    [[nodiscard]] const std::deque<Ticket>& tickets() const { return tickets_; }

private:
    class Process;

    [[nodiscard]] bool checking() const;
    VenueId draw_venue();
    void put_on_grid(Order& order) const;
    void poll();
    Ticket& submit(const Order& order, Duration patience, const Standing& replaced = {});
    void record(history::ClientLog& log, Ticket& ticket, Answer answer);

    World& world_;
    history::Recorder& recorder_;
    const Settings& settings_;
    const Reference& firm_;
    const model::Model& model_;
    NodeId id_;
    Post* post_;
    history::ClientLog stand_in_;
    std::deque<Ticket> tickets_;
    struct Memory;
    std::unique_ptr<Memory> memory_;
    std::unique_ptr<Memory> other_memory_;
    Process* process_ = nullptr;
    Duration clients_away_until_{};
    std::uint32_t venues_ = 0;
    bool agent_only_pause_ = false;
    bool misses_a_tick_ = false;
    bool gives_instructions_ = false;
};

}  // namespace headroom::sim
