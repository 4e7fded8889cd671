#include "fix/service.h"

#include "config/files.h"
#include "config/secrets.h"
#include "fix/blotter.h"
#include "fix/framing.h"

namespace headroom::fix {
namespace {

using frontend::Permit;
using frontend::Session;
using frontend::Switchboard;

constexpr int steps_per_turn_max = 4;

// One client's session. It goes on, and collects reports, while the client is away.
class Counterparty final : private Engine::Owner {
public:
    Counterparty(Switchboard& switchboard, Permit& permit, const std::string& own_name,
                 std::unique_ptr<Store> store, WallClock wall_us)
        : name_(permit.credentials().name),
          store_(std::move(store)),
          engine_(own_name, name_, *store_, *this, wall_us),
          wall_us_(std::move(wall_us)),
          blotter_(
              switchboard, permit, *store_,
              [this](const Outgoing& message) { engine_.send(message); }, [this] { publish(); }) {}

    Result<> attach(Instant now, Session& connection, const Incoming& logon) {
        if (connection_ != nullptr) return failure("it is logged on already");
        if (auto checked = engine_.check_logon(logon); !checked) return checked;
        if (store_->log().error() != 0) return failure("{}", disk_trouble());
        count_receipts();
        last_connection_ = connection_ = &connection;
        connection.wants_receipts = true;
        output_bytes_ = 0;
        engine_.log_on(now, logon);
        publish();
        return {};
    }

    void detach(const Session& connection) {
        if (last_connection_ != &connection) return;
        count_receipts();
        last_connection_ = nullptr;
        if (connection_ != nullptr) {
            engine_.disconnect({});
            drop_connection();
        }
        publish();
    }

    // Whether this input must wait, for the disk, to be taken in its order. Null stands for any.
    [[nodiscard]] bool must_wait(const Incoming* message) const {
        const Incoming* early = engine_.next_early();
        return closing_ || (early != nullptr && blotter_.must_wait(*early)) ||
               (message != nullptr && blotter_.must_wait(*message));
    }

    bool catch_up() {
        if (!engine_.catch_up()) return false;
        publish();
        return true;
    }

    void receive(Instant now, Incoming message) {
        engine_.receive(now, std::move(message));
        publish();
    }

    bool on_turn() {
        if (store_->log().is_syncing()) publish();
        return blotter_.on_turn();
    }

    void on_tick(Instant now) {
        store_->on_tick(now);
        engine_.tick(now);
        count_receipts();
        blotter_.on_tick(connection_ != nullptr, wall_us_());
        publish();
    }

private:
    struct Unsynced {
        SessionLog::Position needs = 0;
        std::string text;
    };

    // Nothing leaves before it is synced, so no power cut takes back what the client has seen.
    void publish() {
        const SessionLog::Position position = store_->commit();
        const SessionLog& log = store_->log();
        if (connection_ == nullptr) return;
        if (log.error() != 0) {
            engine_.disconnect(disk_trouble());
            return drop_connection();
        }
        if (!unsent_.empty()) unsynced_.push_back({position, std::exchange(unsent_, {})});
        for (; !unsynced_.empty() && unsynced_.front().needs <= log.synced();
             unsynced_.pop_front()) {
            const std::string& text = unsynced_.front().text;
            wire::put_bytes(connection_->output, text.data(), text.size());
            output_bytes_ += text.size();
        }
        if (!closing_ || !unsynced_.empty()) return;
        connection_->lingers = true;
        drop_connection();
    }

    [[nodiscard]] std::string disk_trouble() const {
        return fmt::format("can't write its file: {}; mend that and restart",
                           std::generic_category().message(store_->log().error()));
    }

    void count_receipts() {
        if (last_connection_ == nullptr) return;
        engine_.on_delivered(output_bytes_ - last_connection_->output.size() -
                             last_connection_->unconfirmed);
    }

    void drop_connection() {
        std::exchange(connection_, nullptr)->ended = true;
        closing_ = false;
        unsent_.clear();
        unsynced_.clear();
    }

    void write(const std::string& text) override { unsent_ += text; }
    void on_disconnect(std::string cause) override {
        closing_ = true;
        blotter_.on_disconnect();
        if (!cause.empty()) connection_->complaint = fmt::format("FIX: {}: {}", name_, cause);
    }
    bool on_application(const Incoming& message) override { return blotter_.on_request(message); }

    const std::string name_;
    std::unique_ptr<Store> store_;
    Engine engine_;
    WallClock wall_us_;
    Blotter blotter_;
    Session* connection_ = nullptr;
    const Session* last_connection_ = nullptr;  // It may have ended, but is not closed yet.
    std::uint64_t output_bytes_ = 0;            // All that it has been given.
    std::string unsent_;
    std::deque<Unsynced> unsynced_;
    bool closing_ = false;
};

class FixService final : public frontend::Service {
public:
    FixService(std::string own_name, WallClock wall_us)
        : own_name_(std::move(own_name)), wall_us_(std::move(wall_us)) {}

    void add(Switchboard& switchboard, Permit& permit, std::unique_ptr<Store> store) {
        clients_[permit.credentials().name] = {
            permit.credentials().secret,
            std::make_unique<Counterparty>(switchboard, permit, own_name_, std::move(store),
                                           wall_us_)};
    }

    std::unique_ptr<Session> accept(Instant now) override;

    bool on_turn() override {
        bool worked = false;
        for (const auto& [name, client] : clients_) worked |= client.counterparty->on_turn();
        return worked;
    }

    void on_tick(Instant now) override {
        for (const auto& [name, client] : clients_) client.counterparty->on_tick(now);
    }

    // The engine never sees a stranger's message, so a stranger can't move its sequence numbers.
    Result<Counterparty*> log_on(Instant now, Session& connection,
                                 const std::optional<Incoming>& logon) {
        if (!logon || logon->field(tag::msg_type) != "A") return failure("expected a valid Logon");
        if (logon->field(tag::target_comp_id) != own_name_) {
            return failure("TargetCompID must be {}", own_name_);
        }
        const auto client = clients_.find(logon->field(tag::sender_comp_id));
        if (client == clients_.end()) return failure("SenderCompID is not in the clients file");
        if (!config::is_same_secret(logon->field(tag::password), client->second.secret)) {
            return failure("wrong Password for {}", client->first);
        }
        Counterparty* counterparty = client->second.counterparty.get();
        if (const auto attached = counterparty->attach(now, connection, *logon); !attached) {
            return failure("refused a Logon of {}: {}", client->first, attached.error());
        }
        return counterparty;
    }

private:
    struct Known {
        std::string secret;
        std::unique_ptr<Counterparty> counterparty;
    };

    std::string own_name_;
    WallClock wall_us_;
    std::map<std::string, Known> clients_;
};

class FixConnection final : public Session {
public:
    explicit FixConnection(FixService& service) : service_(service) {}
    ~FixConnection() override {
        if (counterparty_ != nullptr) counterparty_->detach(*this);
    }

    bool on_input(Instant now, Bytes& in) override {
        for (int count = 0; count < steps_per_turn_max && !ended; ++count) {
            if (counterparty_ != nullptr) {
                if (counterparty_->must_wait(next_ ? &*next_ : nullptr)) break;
                if (counterparty_->catch_up()) continue;
                if (next_) {
                    counterparty_->receive(now, *std::exchange(next_, std::nullopt));
                    continue;
                }
            }
            std::string_view stream(reinterpret_cast<const char*>(in.data()), in.size());
            // A stranger's announcement of a large message is not waited for.
            if (!logged_in() && !message_size(stream)) {
                refuse("FIX: not FIX 4.4, or an oversized Logon");
                break;
            }
            Framer::Cut cut = framer_.take(stream);
            in = in.last(stream.size());
            if (!cut.complete) return false;
            receive(now, std::move(cut.message));
        }
        return !ended;
    }

    void on_tick(Instant /*now*/) override {}
    [[nodiscard]] bool logged_in() const override { return counterparty_ != nullptr; }

private:
    // FIX says to ignore a garbled message. The gap that it leaves brings a resend.
    void receive(Instant now, std::optional<Incoming> message) {
        if (counterparty_ == nullptr) {
            const auto known = service_.log_on(now, *this, message);
            if (!known) return refuse("FIX: " + known.error());
            counterparty_ = *known;
        } else if (message && counterparty_->must_wait(&*message)) {
            next_ = std::move(message);
        } else if (message) {
            counterparty_->receive(now, std::move(*message));
        }
    }

    Framer framer_;
    std::optional<Incoming> next_;  // It has been read, and waits its turn.
    FixService& service_;
    Counterparty* counterparty_ = nullptr;
};

std::unique_ptr<Session> FixService::accept(Instant /*now*/) {
    return std::make_unique<FixConnection>(*this);
}

}  // namespace

std::string comp_id_of(std::uint32_t gateway) { return fmt::format("HEADROOM{}", gateway); }

Result<Stores> open_stores(std::span<const frontend::Credentials> clients,
                           const StorePlaces& places, Moment moment) {
    for (const std::filesystem::path& folder : {places.folder, places.witness_folder}) {
        if (auto made = config::create_folder(folder); !made) return tl::unexpected(made.error());
    }
    Stores stores;
    for (const frontend::Credentials& client : clients) {
        auto store = Store::open({places.folder / (client.name + ".fix"),
                                  places.witness_folder / (client.name + ".witness")},
                                 places.witnesses_whole, moment, places.runner);
        if (!store) return tl::unexpected(store.error());
        stores.push_back(std::move(*store));
    }
    return stores;
}

std::unique_ptr<frontend::Service> make_service(Switchboard& switchboard, std::span<Permit> permits,
                                                Stores stores, std::uint32_t gateway,
                                                WallClock wall_us) {
    auto service = std::make_unique<FixService>(comp_id_of(gateway), std::move(wall_us));
    for (std::size_t index = 0; index < permits.size(); ++index) {
        service->add(switchboard, permits[index], std::move(stores.at(index)));
    }
    return service;
}

}  // namespace headroom::fix
