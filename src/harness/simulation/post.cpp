#include "simulation/post.h"

namespace headroom::sim {

Post::Box::Box(Post& post, NodeId owner, std::function<void()> on_arrival)
    : post_(post), owner_(owner), on_arrival_(std::move(on_arrival)) {
    post_.boxes_[owner] = this;
}

std::optional<Frame> Post::Box::receive_frame() {
    if (letters_.empty()) return std::nullopt;
    last_ = std::move(letters_.front());
    letters_.pop_front();
    return Frame{last_.type, last_.body};
}

void Post::carry(NodeId from, NodeId to, Frame frame) {
    const auto has_mishap = [&] { return random_.chance(service_.mishap_chance); };
    if (world_.is_cut(from, to) || has_mishap()) return;
    if (on_send) on_send(from, to, frame);
    const Box::Letter letter{from, frame.type, {frame.body.begin(), frame.body.end()}};
    do {
        const Duration delay = has_mishap()
                                   ? random_.spread(service_.delay_max, service_.late_max)
                                   : random_.between(service_.delay_min, service_.delay_max);
        world_.after(delay + world_.network().added_delay(from, to), [this, to, letter] {
            const auto box = boxes_.find(to);
            if (box == boxes_.end()) return;
            box->second->letters_.push_back(letter);
            box->second->on_arrival_();
        });
    } while (has_mishap());
}

}  // namespace headroom::sim
