// An operator who sees to the disks, by the steps of docs/storage.md. Each call runs the world.
#pragma once

#include "journal/reader.h"
#include "simulation/cluster.h"

namespace headroom::sim {

class Steward {
public:
    // A cluster may have only one.
    explicit Steward(Cluster& cluster);

    // Repeats the question for up to two seconds.
    template <class Answer, class Question>
    std::optional<Answer> ask(NodeId node, const Question& question) {
        const auto body = exchange(node, {Question::type, wire::encode(question)}, Answer::type);
        return body ? wire::decode<Answer>(*body) : std::nullopt;
    }

    void stop(Cluster::Fault fault, NodeId node);
    void start(NodeId node);
    // Stops all the nodes of the role, and then starts them.
    void restart(Cluster::Fault fault, Role role);
    // Until the instant at which a keeper or an archiver says that it is whole.
    [[nodiscard]] Result<> await_whole(NodeId node);
    // For keepers that refuse to count. It empties the ledgers, and restarts the gateways.
    [[nodiscard]] Result<> accept_loss();
    static constexpr std::string_view refusal = "no archive suffices to rebuild the books";
    static constexpr std::string_view hole_refusal =
        "entries of a shard are on no disk that is left";
    // Reads every journal to its end, and gives how often entries were missing.
    [[nodiscard]] Result<std::size_t> read_journals();

    [[nodiscard]] bool has_given_up_holes() const { return has_given_up_holes_; }
    [[nodiscard]] std::vector<NodeId> nodes(Role role) const;

private:
    struct Desk;

    std::optional<Buffer> exchange(NodeId node, Frame question, MessageType answer);
    [[nodiscard]] bool is_loss_known();
    [[nodiscard]] Result<> rewind_archivers();
    [[nodiscard]] std::vector<journal::Index> newest_checkpoints();
    [[nodiscard]] Result<> give_up_holes();
    [[nodiscard]] Result<> level_shards();

    Cluster& cluster_;
    World& world_;
    Desk* desk_ = nullptr;
    bool has_given_up_holes_ = false;
};

}  // namespace headroom::sim
