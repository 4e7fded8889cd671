#include "fix/service.h"

#include "config/files.h"
#include "config/secrets.h"
#include "fix/blotter.h"
#include "fix/framing.h"

namespace headroom::fix {
namespace {

using frontend::Permit;
using frontend::Router;
using frontend::Session;

constexpr int messages_per_turn_max = 4;
constexpr int heartbeat_s_max = 300;
// The engine queues what arrives after a gap, and has no limit of its own.
constexpr int messages_out_of_sequence_max = 10'000;

// One client's session. It goes on, and collects reports, while the client is away.
class Counterparty final : private Engine::Owner {
public:
    Counterparty(Router& router, Permit& permit, const std::string& own_name,
                 std::unique_ptr<Store> store)
        : store_(std::move(store)),
          engine_(own_name, permit.credentials().name, *store_, *this),
          blotter_(
              router, permit, *store_, [this](const Outgoing& message) { engine_.send(message); },
              [this] { publish(); }) {}

    [[nodiscard]] bool attach(Session& connection, int logon_sequence) {
        if (connection_ != nullptr) return false;
        connection_ = &connection;
        stuck_for_ = 0;
        store_->on_logon(logon_sequence);
        engine_.connect();
        return true;
    }

    void detach(const Session& connection) {
        if (connection_ != &connection) return;
        engine_.disconnect();
        publish();
    }

    void receive(const std::string& text) {
        const int wanted = store_->next_incoming;
        engine_.receive(text);
        stuck_for_ = store_->next_incoming == wanted ? stuck_for_ + 1 : 0;
        if (stuck_for_ > messages_out_of_sequence_max) engine_.disconnect();
        publish();
    }

    bool on_turn() { return blotter_.on_turn(); }

    void on_tick() {
        if (connection_ != nullptr) engine_.tick();
        blotter_.on_tick();
        publish();
    }

private:
    // Nothing leaves before it is stored, so a restart never takes back what the client has seen.
    void publish() {
        const bool stored = store_->commit();
        if (!stored && connection_ != nullptr) {
            connection_->refuse("FIX: the disk is full; make room and restart the gateway");
            engine_.disconnect();
        }
        if (stored && connection_ != nullptr) {
            wire::put_bytes(connection_->output, unsent_.data(), unsent_.size());
        }
        unsent_.clear();
        if (std::exchange(closing_, false)) std::exchange(connection_, nullptr)->ended = true;
    }

    void write(const std::string& text) override { unsent_ += text; }
    void on_disconnect() override { closing_ = connection_ != nullptr; }
    bool on_application(const Incoming& message) override { return blotter_.on_request(message); }

    std::unique_ptr<Store> store_;
    Engine engine_;
    Blotter blotter_;
    Session* connection_ = nullptr;
    std::string unsent_;
    bool closing_ = false;
    int stuck_for_ = 0;
};

class FixService final : public frontend::Service {
public:
    explicit FixService(std::string own_name) : own_name_(std::move(own_name)) {}

    void add(Router& router, Permit& permit, std::unique_ptr<Store> store) {
        clients_[permit.credentials().name] = {
            permit.credentials().secret,
            std::make_unique<Counterparty>(router, permit, own_name_, std::move(store))};
    }

    std::unique_ptr<Session> accept(Instant now) override;

    bool on_turn() override {
        bool worked = false;
        for (const auto& [name, client] : clients_) worked |= client.counterparty->on_turn();
        return worked;
    }

    void on_tick(Instant /*now*/) override {
        for (const auto& [name, client] : clients_) client.counterparty->on_tick();
    }

    // The engine never sees a stranger's message, so a stranger can't move its sequence numbers.
    Result<Counterparty*> log_on(Session& connection, const std::string& text) {
        const auto logon = parse(text);
        if (!logon || logon->field(tag::msg_type) != "A") return failure("expected a valid Logon");
        if (logon->field(tag::target_comp_id) != own_name_) {
            return failure("TargetCompID must be {}", own_name_);
        }
        const auto client = clients_.find(logon->field(tag::sender_comp_id));
        if (client == clients_.end()) return failure("SenderCompID is not in the clients file");
        if (!config::is_same_secret(logon->field(tag::password), client->second.secret)) {
            return failure("wrong Password for {}", client->first);
        }
        const int heartbeat_s = number_in(*logon, tag::heart_bt_int);
        if (heartbeat_s < 1 || heartbeat_s > heartbeat_s_max) {
            return failure("HeartBtInt must be 1 to {}", heartbeat_s_max);
        }
        Counterparty* counterparty = client->second.counterparty.get();
        if (!counterparty->attach(connection, number_in(*logon, tag::msg_seq_num))) {
            return failure("{} is logged on already", client->first);
        }
        return counterparty;
    }

private:
    struct Known {
        std::string secret;
        std::unique_ptr<Counterparty> counterparty;
    };

    std::string own_name_;
    std::map<std::string, Known> clients_;
};

class FixConnection final : public Session {
public:
    explicit FixConnection(FixService& service) : service_(service) {}
    ~FixConnection() override {
        if (counterparty_ != nullptr) counterparty_->detach(*this);
    }

    bool on_input(Instant /*now*/, Bytes& in) override {
        for (int count = 0; count < messages_per_turn_max && !ended; ++count) {
            const std::string_view stream(reinterpret_cast<const char*>(in.data()), in.size());
            const auto size = message_size(stream);
            if (!size) refuse("FIX: not FIX 4.4, or an oversized message");
            if (size.value_or(0) == 0) return false;
            in = in.subspan(*size);
            receive(std::string(stream.substr(0, *size)));
        }
        return !ended && !in.empty();
    }

    void on_tick(Instant /*now*/) override {}
    [[nodiscard]] bool logged_in() const override { return counterparty_ != nullptr; }

private:
    void receive(const std::string& text) {
        if (counterparty_ == nullptr) {
            const auto known = service_.log_on(*this, text);
            if (!known) return refuse("FIX: " + known.error());
            counterparty_ = *known;
        }
        counterparty_->receive(text);
    }

    FixService& service_;
    Counterparty* counterparty_ = nullptr;
};

std::unique_ptr<Session> FixService::accept(Instant /*now*/) {
    return std::make_unique<FixConnection>(*this);
}

}  // namespace

std::string comp_id_of(std::uint32_t gateway) { return fmt::format("HEADROOM{}", gateway); }

Result<Stores> open_stores(std::span<const frontend::Credentials> clients,
                           const StorePlaces& places) {
    for (const std::filesystem::path& folder : {places.folder, places.witness_folder}) {
        if (auto made = config::create_folder(folder); !made) return tl::unexpected(made.error());
    }
    Stores stores;
    for (const frontend::Credentials& client : clients) {
        auto store = Store::open({places.folder / (client.name + ".fix"),
                                  places.witness_folder / (client.name + ".witness")},
                                 places.witnesses_whole);
        if (!store) return tl::unexpected(store.error());
        stores.push_back(std::move(*store));
    }
    return stores;
}

std::unique_ptr<frontend::Service> make_service(Router& router, std::span<Permit> permits,
                                                Stores stores, std::uint32_t gateway) {
    auto service = std::make_unique<FixService>(comp_id_of(gateway));
    for (std::size_t index = 0; index < permits.size(); ++index) {
        service->add(router, permits[index], std::move(stores.at(index)));
    }
    return service;
}

}  // namespace headroom::fix
