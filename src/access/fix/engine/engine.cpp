#include "fix/engine/engine.h"

#include <quickfix/Application.h>
#include <quickfix/DataDictionaryProvider.h>
#include <quickfix/MessageStore.h>
#include <quickfix/Responder.h>
#include <quickfix/Session.h>

namespace headroom {
namespace fix {
namespace {

const char* const begin_string = "FIX.4.4";

const std::string& field_of(const FIX::Message& message, int tag) {
    static const std::string missing;
    if (message.isSetField(tag)) return message.getField(tag);
    return message.getHeader().isSetField(tag) ? message.getHeader().getField(tag) : missing;
}

class Borrowed final : public Incoming {
public:
    explicit Borrowed(const FIX::Message& message) : message_(message) {}
    const std::string& field(int tag) const override { return field_of(message_, tag); }

private:
    const FIX::Message& message_;
};

class Parsed final : public Incoming {
public:
    explicit Parsed(const std::string& text) : message_(text) {}
    const std::string& field(int tag) const override { return field_of(message_, tag); }

private:
    FIX::Message message_;
};

// Debian ships no dictionary, and without one a repeating group looks like a repeated tag. Parties
// is the one group that order flow commonly carries.
FIX::DataDictionaryProvider dictionaries() {
    using namespace FIX::FIELD;
    FIX::DataDictionary sub_party;
    for (const int tag : {PartySubID, PartySubIDType}) sub_party.addField(tag);
    auto dictionary = std::make_shared<FIX::DataDictionary>();
    for (const char* type : {"D", "F", "G", "H"}) {
        FIX::DataDictionary party;
        for (const int tag : {PartyID, PartyIDSource, PartyRole, NoPartySubIDs}) {
            party.addField(tag);
        }
        party.addGroup(type, NoPartySubIDs, PartySubID, sub_party);
        dictionary->addGroup(type, NoPartyIDs, PartyID, party);
    }
    FIX::DataDictionaryProvider provider;
    provider.addTransportDataDictionary(FIX::BeginString(begin_string), dictionary);
    return provider;
}

class StoreAdapter final : public FIX::MessageStore, public FIX::MessageStoreFactory {
public:
    explicit StoreAdapter(SequenceStore& store) : store_(store) {}

    FIX::MessageStore* create(const FIX::SessionID& /*id*/) override { return this; }
    void destroy(FIX::MessageStore* /*store*/) override {}

    bool set(int sequence, const std::string& text) noexcept override {
        store_.keep(sequence, text);
        return true;
    }
    void get(int first, int last, std::vector<std::string>& texts) const noexcept override {
        texts = store_.kept(first, last);
    }
    int getNextSenderMsgSeqNum() const noexcept override { return store_.next_outgoing; }
    int getNextTargetMsgSeqNum() const noexcept override { return store_.next_incoming; }
    void setNextSenderMsgSeqNum(int next) noexcept override { store_.next_outgoing = next; }
    void setNextTargetMsgSeqNum(int next) noexcept override { store_.next_incoming = next; }
    void incrNextSenderMsgSeqNum() noexcept override { advance(store_.next_outgoing); }
    void incrNextTargetMsgSeqNum() noexcept override { advance(store_.next_incoming); }
    void reset() noexcept override { store_.reset(); }
    void refresh() noexcept override {}

    // QuickFIX resets a session that was created on another day. Ours is reset only by its client,
    // so it is always as old as the call in hand.
    FIX::UtcTimeStamp getCreationTime() const noexcept override { return now_; }
    const FIX::UtcTimeStamp& stamp() { return now_ = FIX::UtcTimeStamp(); }

private:
    static void advance(int& next) { next += next < std::numeric_limits<int>::max() ? 1 : 0; }

    SequenceStore& store_;
    FIX::UtcTimeStamp now_;
};

}  // namespace

std::unique_ptr<Incoming> parse(const std::string& text) {
    try {
        return std::make_unique<Parsed>(text);
    } catch (const FIX::Exception&) {
        return nullptr;
    }
}

class Engine::Adapter final : public FIX::NullApplication, public FIX::Responder {
public:
    Adapter(const FIX::SessionID& id, SequenceStore& sequences, Owner& owner)
        : owner(owner),
          store(sequences),
          session(*this, store, id, dictionaries(),
                  FIX::TimeRange(FIX::UtcTimeOnly(0, 0, 0), FIX::UtcTimeOnly(0, 0, 0)), 0,
                  nullptr) {}

    bool send(const std::string& text) override {
        owner.write(text);
        return true;
    }
    void disconnect() override { owner.on_disconnect(); }

    // NOLINTNEXTLINE(modernize-use-noexcept): QuickFIX's own signature.
    void fromApp(const FIX::Message& message,
                 const FIX::SessionID& /*id*/) throw(FIX::UnsupportedMessageType) override {
        if (!owner.on_application(Borrowed(message))) throw FIX::UnsupportedMessageType();
    }

    Owner& owner;
    StoreAdapter store;
    FIX::Session session;
};

Engine::Engine(const std::string& own_name, const std::string& peer_name, SequenceStore& store,
               Owner& owner)
    : adapter_(std::make_unique<Adapter>(FIX::SessionID(begin_string, own_name, peer_name), store,
                                         owner)) {}

Engine::~Engine() = default;

void Engine::connect() {
    adapter_->store.stamp();
    adapter_->session.setResponder(adapter_.get());
}

void Engine::disconnect() { adapter_->session.disconnect(); }

void Engine::receive(const std::string& text) {
    try {
        adapter_->session.next(text, adapter_->store.stamp());
    } catch (const FIX::InvalidMessage&) {
        // FIX says to ignore a garbled message. The gap that it leaves brings a resend.
        if (!adapter_->session.isLoggedOn()) disconnect();
    } catch (const std::exception&) {
        disconnect();
    }
}

void Engine::tick() { adapter_->session.next(adapter_->store.stamp()); }

void Engine::send(const Outgoing& message) {
    FIX::Message built;
    built.getHeader().setField(FIX::FIELD::MsgType, std::string(1, message.type));
    for (const Field& field : message.fields) {
        if (!field.value.empty()) built.setField(field.tag, field.value);
    }
    adapter_->session.send(built);
}

}  // namespace fix
}  // namespace headroom
