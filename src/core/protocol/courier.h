// Carries single small frames for a thread that can't wait for its node's event loop.
//
// A frame may be lost, repeated or overtaken, but only the cluster's own nodes can make one. No
// call blocks or allocates.
#pragma once

#include <optional>

#include "protocol/node.h"

namespace headroom {

class Courier {
public:
    static constexpr std::size_t body_bytes_max = 576;

    virtual ~Courier() = default;
    virtual void send_frame(NodeId to, Frame frame) = 0;
    // To whoever sent the frame that was received last.
    virtual void answer_frame(Frame frame) = 0;
    // The body is valid until the next call.
    virtual std::optional<Frame> receive_frame() = 0;

    template <class Message>
    void send(NodeId to, const Message& message) {
        send_frame(to, frame_of(message));
    }
    template <class Message>
    void answer(const Message& message) {
        answer_frame(frame_of(message));
    }
    // Frames of any other kind are dropped.
    template <class Message>
    std::optional<Message> receive() {
        while (const std::optional<Frame> frame = receive_frame()) {
            if (frame->type != Message::type) continue;
            if (auto message = wire::decode<Message>(frame->body)) return *message;
        }
        return std::nullopt;
    }

private:
    template <class Message>
    static Frame frame_of(const Message& message) {
        static_assert(wire::Flat<Message> && sizeof message <= body_bytes_max);
        return {Message::type, {reinterpret_cast<const std::uint8_t*>(&message), sizeof message}};
    }
};

}  // namespace headroom
