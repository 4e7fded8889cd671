#include "ledger/crew.h"

#include <map>
#include <utility>

namespace headroom::ledger {
namespace {

class OneThreadCrew final : public Crew {
public:
    explicit OneThreadCrew(Host& host) : host_(host) {}

    void hire(std::uint32_t shard, Maker make) override {
        Member& member = members_.try_emplace(shard, host_).first->second;
        member.node = make(member);
    }

    void pass(Instant now, std::uint32_t shard, NodeId from, Frame frame) override {
        members_.at(shard).node->on_message(now, from, frame);
    }

    Instant on_tick(Instant now, const Listener& listener) override {
        Instant next = Instant::max();
        for (auto& [shard, member] : members_) {
            next = std::min(next, member.node->on_tick(now));
            for (const auto& [type, body] : std::exchange(member.for_front, {}))
                listener(shard, {type, body});
        }
        return next;
    }

    [[nodiscard]] bool has_threads() const override { return false; }

private:
    struct Member final : ProxyHost {
        using ProxyHost::ProxyHost;

        void send_frame(NodeId to, Frame frame) override {
            if (to != the_front) return ProxyHost::send_frame(to, frame);
            for_front.emplace_back(frame.type, Buffer(frame.body.begin(), frame.body.end()));
        }

        std::vector<std::pair<MessageType, Buffer>> for_front;
        std::unique_ptr<Node> node;
    };

    Host& host_;
    std::map<std::uint32_t, Member> members_;
};

}  // namespace

std::unique_ptr<Crew> make_one_thread_crew(Host& host) {
    return std::make_unique<OneThreadCrew>(host);
}

}  // namespace headroom::ledger
