// FIX 4.4's session layer, from QuickFIX: logon, heartbeats, sequence numbers and resending.
//
// QuickFIX's headers compile only as C++14, so this header is C++14 too and hides them. The engine
// has no socket, thread or file: its owner feeds it whole messages and gives it a store.
#pragma once

#include <memory>
#include <string>
#include <vector>

namespace headroom {
namespace fix {

struct Field {
    int tag;
    std::string value;
};

struct Outgoing {
    char type;
    std::vector<Field> fields;  // Those with no value are left out.
};

class Incoming {
public:
    virtual ~Incoming() = default;
    // From the header or the body. Empty if it is missing.
    virtual const std::string& field(int tag) const = 0;
};

// Null if the text is not a valid message.
std::unique_ptr<Incoming> parse(const std::string& text);

class SequenceStore {
public:
    virtual ~SequenceStore() = default;
    virtual void keep(int sequence, const std::string& text) = 0;
    virtual std::vector<std::string> kept(int first, int last) const = 0;
    virtual void reset() = 0;

    int next_outgoing = 1;
    int next_incoming = 1;
};

class Engine {
public:
    class Owner {
    public:
        virtual ~Owner() = default;
        virtual void write(const std::string& text) = 0;
        virtual void on_disconnect() = 0;
        // In sequence, once each. False if the type is not supported.
        virtual bool on_application(const Incoming& message) = 0;
    };

    Engine(const std::string& own_name, const std::string& peer_name, SequenceStore& store,
           Owner& owner);
    ~Engine();
    Engine(const Engine&) = delete;
    Engine& operator=(const Engine&) = delete;

    void connect();
    void disconnect();
    void receive(const std::string& text);
    void tick();
    // While nobody is logged on, the message is only numbered and kept, for a later resend.
    void send(const Outgoing& message);

private:
    class Adapter;
    std::unique_ptr<Adapter> adapter_;
};

}  // namespace fix
}  // namespace headroom
