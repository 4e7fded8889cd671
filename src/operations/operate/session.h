// An operator's connection to the ledger, and the way that commands get onto its shards.
//
// A command for every shard can't be saved on all of them at once, yet they must agree: ids of new
// accounts depend on the order, and so does whether a kill or its undo came last. So shard 0
// decides. Its list is copied to each other shard in order, one command only after the one before
// is saved there. Repeats take effect once, so any number of sessions may copy at the same time,
// and any of them finishes what one that died has left.
//
// A kill switch can't wait for shard 0. If that is silent, the others get a stopgap: the same kill
// under the complement of its id. The real one still follows in order, and no older undo that is
// copied meanwhile ends the stopgap. A shard that lags so far that shard 0's journal must be read
// gets a stopgap too. If the sender gives up before shard 0 is back, the console gives the real
// one.
#pragma once

#include <set>

#include "cluster/probes.h"
#include "journal/sieve.h"
#include "operate/history.h"
#include "protocol/placement.h"

namespace headroom::operate {

// How long a tool that reads records waits for a shard, which may be failing over.
inline constexpr Duration ledger_patience = 10s;

struct Receipt {
    std::uint64_t id = 0;
    // Empty if the deciding shard never answered: the command may or may not have been saved.
    std::optional<CommandState> state;
    std::string error;                          // Why it was rejected, or how far it got.
    std::vector<std::uint32_t> shards_waiting;  // Where a saved command is not yet in force.
    std::set<std::uint32_t> shards_stopped;     // Where a stopgap is in force.
    Duration elapsed{};  // Whoever shows it makes it the whole time since the operator asked.
    std::string still_stopped_by;      // After an undo: a wider stop that covers the same orders.
    std::vector<std::string> notes;    // Such as the closed accounts that an import replaces.
    std::string not_cancelled_at;      // After a kill that cancels: an exchange that isn't done.
    bool cancels_are_lost = false;     // That is an adapter which can't use its books.
    bool cancels_await_start = false;  // Or an operator has stopped every exchange node.
    bool changed_nothing = false;      // On any shard.
    bool is_overtaken = false;         // See CommandReply.
    std::set<std::uint32_t> shards_keeping;  // Their ledgers keep a kill that may not be saved.
    bool is_shadow = false;
    bool may_be_mistyped = false;  // No gateway has said that it has the killed login.
    std::string warning;           // Of what it has brought about.
};

// One thread at a time.
class Session {
public:
    // `founding` is what the cluster's reference files hold. Without it, they are read.
    static Result<Session> open(const config::ClusterFile& file,
                                std::shared_ptr<const Reference> founding = {});
    // For what is urgent, and must work whatever the reference files hold. Its reference() stays
    // empty.
    static Result<Session> open_without_reference(config::ClusterFile file);

    // Asks a shard's leader, and learns of its latest commands and of new reference data.
    Result<runtime::Reply<ShardView>> look(ShardQuery query, Duration timeout);
    // Brings reference() and controls() up to date.
    Result<> refresh(Duration timeout);
    // Also learns every command, which takes a pass over the journal of a shard that has had many.
    Result<> refresh_every_shard(Duration timeout);
    // The same, and recalls the instruments and accounts that they name.
    Result<> learn_every_action(Duration timeout);
    // Lets reference() name those of these instruments that have departed.
    Result<> recall(std::vector<InstrumentId> instruments);
    // Likewise the accounts that have left their places, if the one with this full id has.
    Result<> recall(AccountId account);
    // Brings reference() up to date, and recalls all of both.
    Result<> learn_every_name();
    // For one account it goes on to whichever shard has that.
    Result<std::vector<AccountDetail>> details(std::uint32_t shard, std::vector<AccountId> accounts,
                                               Duration timeout);
    // Its full id, from shard 0, or else from the shard with the latest names that answers.
    Result<AccountId> find_account(const std::string& name, Duration timeout);
    // From shard 0.
    Result<InstrumentId> find_instrument(const std::string& symbol, Duration timeout);
    // Whether the shard has a command with this id.
    Result<bool> has_taken(std::uint64_t id, Duration timeout, std::uint32_t shard = 0);
    // These three ask the shards that the account has been on, but don't wait long for any.
    std::uint32_t shard_of(AccountId id);
    bool has_moved(AccountId id) { return shard_of(id), placement_.row_of(id).moves != 0; }
    std::uint32_t deciding_shard(const Command& command);
    // Brings placement() up to date.
    Result<> learn_placement(Duration timeout);
    bool learn_moves(std::uint32_t shard, Duration timeout);
    // Fails if shard 0 would reject the command, but is only false if another has overtaken it.
    Result<bool> try_out(Command command, Duration timeout);

    // Returns once the command is rejected or in force everywhere, or at the timeout.
    // `may_be_old` says that the id is the user's, and so may be that of any earlier command.
    Receipt submit(CommandRequest request, Duration timeout, bool may_be_old = false);
    // Copies to each shard that answers what it lacks of shard 0's list. Gives how many it copied.
    std::size_t repair();
    // Gives shard 0 the kills that only others have had, as stopgaps. Gives how many it took.
    std::size_t finish_kills();
    // As of the latest look at each shard.
    [[nodiscard]] std::vector<Command> unfinished_kills() const;
    // The same as repair() for one shard, whose books then have all that shard 0's had at the
    // latest look.
    Result<std::size_t> catch_up(std::uint32_t shard);
    // After `accept-loss`: gives shard 0 the commands that only others have, and then all its own
    // to each.
    Result<> reunite();
    // For a command that the shard was seen to have.
    bool is_in_force(std::uint32_t shard, const Command& command);

    [[nodiscard]] const config::ClusterFile& file() const { return file_; }
    [[nodiscard]] std::uint32_t shards() const { return file_.settings.topology.shards; }
    // As the shards have said so far.
    [[nodiscard]] const Placement& placement() const { return placement_; }
    [[nodiscard]] Extent founding() const { return founding_; }
    // The latest look got no answer.
    [[nodiscard]] bool is_cut_off() const { return cut_off_; }
    // How often a reading has passed over entries that are neither kept nor archived.
    [[nodiscard]] std::size_t losses() const { return losses_; }
    void note_losses(std::size_t count) { losses_ += count; }
    runtime::Client& client() { return client_; }
    // These are as of the latest look at each shard.
    [[nodiscard]] const std::shared_ptr<const Reference>& reference() const { return reference_; }
    [[nodiscard]] std::vector<NodeId> exchanges() const;  // Without the retired.
    [[nodiscard]] const Controls& controls() const { return controls_; }
    [[nodiscard]] std::vector<const Command*> actions()
        const;  // Oldest first, until the next look.
    // Those for every shard, in the order that shard 0 gave them.
    [[nodiscard]] std::vector<const Command*> shared_actions() const;
    [[nodiscard]] std::uint64_t commands_seen(std::uint32_t shard) const {
        return lists_[shard].span.count;
    }
    [[nodiscard]] std::size_t commands_lacking(std::uint32_t shard) const;

private:
    Session(const config::ClusterFile& file, runtime::Client client,
            std::shared_ptr<const Reference> founding);
    Result<runtime::Reply<ShardView>> ask(ShardQuery query, Duration timeout);
    std::optional<AccountView> ask_name(const AccountQuery& query, Duration timeout);
    Result<> learn(ShardView& view);
    void learn_shards(std::uint32_t count);
    void learn_rows(std::span<const Placed> rows);
    Result<> learn_ids(std::uint32_t shard, std::uint64_t id, Duration timeout);
    Result<> fill_gaps(std::uint32_t shard);
    Result<> read_departures(journal::Sieve sieve);
    Result<Command> read_in_full(const Command& head, std::uint32_t shard = 0);
    Result<> start_afresh();
    Result<std::uint64_t> unused_until(const CommandRequest& request, Duration timeout,
                                       bool may_be_old);
    bool stop_meanwhile(std::uint32_t shard, const Command& kill);
    void stop_laggards(const Command& kill);
    std::optional<CommandReply> send(const CommandRequest& request, Duration timeout);
    // One of many tries. It waits as long as the shard has lately needed.
    template <class Ask>
    auto attempt(std::uint32_t shard, const Ask& ask);
    Result<runtime::Reply<ShardView>> try_to_look(std::uint32_t shard);
    std::optional<CommandReply> try_to_send(const CommandRequest& request);
    std::optional<CommandReply> ask_about(std::uint32_t shard, const Command& command);
    Receipt see_through(CommandRequest request, Duration timeout, bool may_be_old);
    Result<> check_id(const CommandRequest& request, Duration timeout);
    void await_force(const CommandRequest& request, Receipt& receipt, Instant start,
                     Duration timeout);
    bool copy(std::uint32_t shard, Command command);
    void copy_mistaken(std::uint32_t shard);
    void name_stopgaps(Command& revive);
    Receipt decide(const CommandRequest& request, Duration timeout);

    config::ClusterFile file_;
    Placement placement_{file_.settings.topology};
    runtime::Client client_;
    std::shared_ptr<const Reference> reference_;
    Extent founding_;
    Controls controls_;
    struct MovesHeard {
        std::uint32_t count = 0;
        Instant asked_at;
    };
    std::array<MovesHeard, shards_max> moves_heard_{};
    std::vector<History> lists_;  // These two are by shard.
    std::vector<Duration> patience_;
    Instant deadline_ = Instant::max();  // Of the command that is being submitted.
    std::uint32_t retired_exchanges_ = 0;
    bool cut_off_ = false;
    bool has_reference_ = true;
    std::ptrdiff_t accounts_per_query_ = 1;  // It follows the sizes of the last ones.
    std::size_t losses_ = 0;
};

}  // namespace headroom::operate
