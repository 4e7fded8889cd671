// Datagrams between checks and lenders in a simulated world: lost, repeated, late and out of order.
#pragma once

#include <deque>

#include "protocol/courier.h"
#include "world/world.h"

namespace headroom::sim {

struct PostalService {
    Duration delay_min = 4us;
    Duration delay_max = 8us;
    // The chance of each mishap, for each datagram. A late one takes up to `late_max`.
    double mishap_chance = 0;
    Duration late_max = 2s;
};

class Post {
public:
    // One process's Courier. What comes for a node that has none is lost.
    class Box final : public Courier {
    public:
        Box(Post& post, NodeId owner, std::function<void()> on_arrival);
        ~Box() override { post_.boxes_.erase(owner_); }

        void send_frame(NodeId to, Frame frame) override { post_.carry(owner_, to, frame); }
        void answer_frame(Frame frame) override { send_frame(last_.from, frame); }
        std::optional<Frame> receive_frame() override;

    private:
        friend Post;
        struct Letter {
            NodeId from;
            MessageType type = 0;
            Buffer body;
        };

        Post& post_;
        const NodeId owner_;
        const std::function<void()> on_arrival_;
        std::deque<Letter> letters_;
        Letter last_;
    };

    Post(World& world, std::uint64_t seed, PostalService service)
        : world_(world), random_(seed), service_(service) {}

    // Sees each datagram that is sent and not lost.
    std::function<void(NodeId from, NodeId to, Frame)> on_send;

private:
    void carry(NodeId from, NodeId to, Frame frame);

    World& world_;
    Random random_;
    const PostalService service_;
    std::map<NodeId, Box*> boxes_;
};

}  // namespace headroom::sim
