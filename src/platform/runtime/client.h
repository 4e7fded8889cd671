// Blocking questions and answers, for tools. One thread at a time.
#pragma once

#include <vector>

#include "runtime/loop.h"

namespace headroom::runtime {

template <class Message>
struct Reply {
    NodeId from;
    Message message;
};

class Client {
public:
    static constexpr Duration repeat_after = 100ms;

    // Takes config::loop_options(file, NodeId{Role::tool}).
    static Result<Client> open(LoopOptions options);

    // Sends `request` to all of `nodes`, and again at growing intervals, until one gives an Answer
    // that `accept` likes. What a node sent before it got this question is ignored.
    template <class Answer, class Request>
    std::optional<Reply<Answer>> ask(const std::vector<NodeId>& nodes, const Request& request,
                                     Duration timeout,
                                     const std::function<bool(const Answer&)>& accept = {}) {
        std::optional<Reply<Answer>> reply;
        const Buffer body = wire::encode(request);
        exchange(nodes, Frame{Request::type, body}, timeout, 1, [&](NodeId from, Frame frame) {
            auto answer = frame.type == Answer::type ? wire::decode<Answer>(frame.body)
                                                     : std::optional<Answer>();
            if (!answer || (accept && !accept(*answer))) return false;
            reply = {from, std::move(*answer)};
            return true;
        });
        return reply;
    }

    // Asks every one of `nodes` at once, and returns the answers that came in time.
    template <class Answer, class Request>
    std::map<NodeId, Answer> ask_each(const std::vector<NodeId>& nodes, const Request& request,
                                      Duration timeout) {
        std::map<NodeId, Answer> answers;
        const Buffer body = wire::encode(request);
        exchange(nodes, Frame{Request::type, body}, timeout, nodes.size(),
                 [&](NodeId from, Frame frame) {
                     if (frame.type != Answer::type) return false;
                     auto answer = wire::decode<Answer>(frame.body);
                     return answer && answers.emplace(from, std::move(*answer)).second;
                 });
        return answers;
    }

    Loop& loop() { return *loop_; }

private:
    explicit Client(std::unique_ptr<Loop> loop) : loop_(std::move(loop)) {}
    void exchange(std::vector<NodeId> nodes, Frame request, Duration timeout, std::size_t wanted,
                  const std::function<bool(NodeId, Frame)>& take);

    std::unique_ptr<Loop> loop_;
    std::uint64_t questions_ = 0;
};

}  // namespace headroom::runtime
