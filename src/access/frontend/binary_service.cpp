#include "frontend/binary_service.h"

#include <fmt/core.h>
#include <sodium.h>

#include <map>

#include "base/invariant.h"

namespace headroom::frontend {
namespace {

using namespace client;

constexpr int frames_per_turn_max = 64;
constexpr Duration silence_max = 10s;
// A new incarnation mostly takes orders within this. A Client waits twice as long by default.
constexpr Duration incarnation_wait = 500ms;
constexpr std::size_t idle_conversations_max = 32;
// A network that breaks every connection at once leaves all of them idle.
constexpr Duration idle_kept_for = 60s;

class BinaryService final : public Service {
public:
    BinaryService(Switchboard& switchboard, std::span<Permit> permits, std::size_t reports_kept)
        : switchboard(switchboard), reports_kept_(reports_kept) {
        for (Permit& permit : permits) add_client(permit);
        INVARIANT(sodium_init() >= 0);
        switchboard.make_room = [this] { return drop_idle_conversation(0, Instant::max()); };
    }
    ~BinaryService() override { switchboard.make_room = nullptr; }

    void add_client(Permit& permit) override { permits_[permit.credentials().name] = &permit; }
    std::unique_ptr<Session> accept(Instant now) override;

    void on_tick(Instant now) override {
        std::erase_if(conversations_, [](const auto& at) {
            return at.second->void_now() && at.second->idle_since();
        });
        while (drop_idle_conversation(idle_conversations_max, now - idle_kept_for)) continue;
    }

    Permit* authenticate(const Nonce& nonce, const Login& login) {
        const auto found = permits_.find(login.name);
        if (found == permits_.end()) return nullptr;
        const Proof wanted = prove(nonce, login.name, found->second->credentials().secret);
        return crypto_verify_32(wanted.data(), login.proof.data()) == 0 ? found->second : nullptr;
    }

    std::shared_ptr<Conversation> find_conversation(Connection connection) {
        const auto found = conversations_.find(connection);
        return found == conversations_.end() || found->second->void_now() ? nullptr : found->second;
    }

    std::shared_ptr<Conversation> new_conversation(Permit& permit) {
        auto conversation = std::make_shared<Conversation>(switchboard, permit, reports_kept_);
        if (!conversation->join()) return nullptr;
        if (conversation->void_now() &&
            conversations_.size() >= switchboard.backend().connections_max())
            return nullptr;
        return conversations_[conversation->connection()] = conversation;
    }

    Outcome inquire(Permit& permit, const Inquiry& inquiry) {
        const OrderId id = inquiry.id();
        if (const auto conversation = find_conversation(id.connection)) {
            return &conversation->permit() == &permit ? conversation->inquire(inquiry) : Outcome{};
        }
        // A conversation of this incarnation is dropped only when all its approvals are saved.
        const bool vouched = switchboard.has_left(id.connection);
        return switchboard
            .look_up(permit, {.id = id,
                              .account = inquiry.account,
                              .vouched = vouched,
                              .sender = permit.sender_for(inquiry.account)})
            .outcome;
    }

    Switchboard& switchboard;

private:
    // If more than `spared` conversations have been idle since `left_by`, the client that has the
    // most loses its oldest.
    bool drop_idle_conversation(std::size_t spared, Instant left_by) {
        struct Idle {
            std::size_t count = 0;
            std::pair<Instant, Connection> oldest{Instant::max(), {}};
        };
        std::map<const Permit*, Idle> by_client;
        std::size_t count = 0;
        for (const auto& [connection, conversation] : conversations_) {
            const auto since = conversation->idle_since();
            if (!since || *since > left_by) continue;
            Idle& idle = by_client[&conversation->permit()];
            ++count, ++idle.count;
            idle.oldest = std::min(idle.oldest, {*since, connection});
        }
        if (count <= spared) return false;
        const auto most = std::ranges::max_element(
            by_client, {}, [](const auto& client) { return client.second.count; });
        return conversations_.erase(most->second.oldest.second) != 0;
    }

    std::size_t reports_kept_;
    std::map<std::string, Permit*> permits_;
    std::map<Connection, std::shared_ptr<Conversation>> conversations_;
};

class BinarySession final : public Session {
public:
    BinarySession(BinaryService& service, Instant now) : service_(service), heard_at_(now) {
        randombytes_buf(nonce_.data(), nonce_.size());
        put_frame(output, Greeting{.version = version(), .nonce = nonce_});
    }
    ~BinarySession() override {
        if (conversation_) conversation_->detach(*this, heard_at_);
    }

    bool on_input(Instant now, Bytes& in) override {
        const auto handler = [this](const auto& message) { on(message); };
        for (int count = 0; count < frames_per_turn_max; ++count) {
            if (ended || (count == 0 && end_if_revoked())) return false;
            if (login_) {
                // A dead connection would be closed again at once, with its first orders in doubt.
                const bool may_wait = now - heard_at_ < incarnation_wait;
                if (may_wait && service_.switchboard.is_between_incarnations()) return true;
                admit(*std::exchange(login_, std::nullopt));
                continue;
            }
            const Parsed parsed =
                conversation_ ? take_frame<Submit, Amend, Cancel, Heartbeat, Inquiry, Find, Handled,
                                           CancelAll, Follow, Trader, Routed>(in, handler)
                              : take_frame<Login>(in, handler);
            if (parsed == Parsed::malformed) end("malformed, oversized or unexpected frame");
            if (parsed != Parsed::handled) return false;
            heard_at_ = now;
        }
        return true;
    }

    void on_tick(Instant now) override {
        if (end_if_revoked() || !conversation_) return;
        if (now - heard_at_ > silence_max) return end("no heartbeat");
        conversation_->dismiss_if_superseded(now);
        if (ended || now < heartbeat_at_) return;
        heartbeat_at_ = now + heartbeat_every;
        conversation_->send_heartbeat();
    }

    [[nodiscard]] bool logged_in() const override { return conversation_ != nullptr; }

private:
    void end(std::string cause) {
        put_frame(output, Goodbye{cause});
        refuse(std::move(cause));
    }

    [[nodiscard]] std::uint32_t version() const {
        return version_for(service_.switchboard.backend().is_shadow());
    }

    bool end_if_revoked() {
        if (permit_ == nullptr || permit_->holds(issue_)) return false;
        end("the login is revoked");
        return true;
    }

    void on(const Login& login) {
        if (login.version != version()) {
            return end(fmt::format("this gateway speaks version {}", version()));
        }
        permit_ = service_.authenticate(nonce_, login);
        if (permit_ == nullptr) return end("wrong name or secret");
        issue_ = permit_->issue();
        if (!end_if_revoked()) login_ = login;
    }

    void admit(const Login& login) {
        conversation_ = service_.find_conversation({login.incarnation, login.connection});
        if (!conversation_ || &conversation_->permit() != permit_)
            conversation_ = service_.new_conversation(*permit_);
        if (!conversation_)
            return end("the gateway is not ready, or this client has its share of connections");
        conversation_->attach(*this, login.reports);
    }

    void on(const Heartbeat& /*heartbeat*/) {}
    void on(const Trader& message) { trader_ = message.name; }
    void on(const Routed& message) { venue_ = message.venue; }
    void on(const Submit& message) { on(Amend{.order = message}); }

    void on(const Handled& message) { on(message.request, from_wire(message)); }

    void on(const Amend& message, const Handling& handling = {}) {
        Order order = from_wire(message.order, conversation_->connection());
        order.replaces.token = message.replaces;
        order.venue = std::exchange(venue_, usual_venue);
        order.handling = handling;
        conversation_->set_wants_room(message.order.wants_room);
        const Duration patience = std::min<Duration>(message.order.patience_us * 1us, patience_max);
        const bool is_found = raw(order.account) != not_found && raw(order.instrument) != not_found;
        if (is_found && trader_.empty()) [[likely]]
            return conversation_->submit(order, patience);
        Labels labels{.trader = std::exchange(trader_, {})};
        if (!is_found) labels.text = fmt::format("for {} in {}", sought_[0], sought_[1]);
        conversation_->submit(order, patience, &labels);
    }

    void on(const Cancel& message) {
        if (conversation_->void_now()) {
            return put_frame(output, CancelRefused{message.token, Reason::gateway_down});
        }
        Switchboard& switchboard = service_.switchboard;
        const Reason reason =
            switchboard.is_foreign(message.token)
                ? switchboard.cancel_foreign(*permit_, message.token, message.account,
                                             conversation_->connection())
                : switchboard.cancel(*permit_, message.token, {}, conversation_->connection());
        if (reason != Reason::none) put_frame(output, CancelRefused{message.token, reason});
    }

    void on(const CancelAll& message) {
        const Reason reason =
            conversation_->void_now()
                ? Reason::gateway_down
                : service_.switchboard.cancel_all(*permit_, conversation_->connection(), message);
        if (reason != Reason::none) put_frame(output, CancelRefused{message.token(), reason});
    }

    void on(const Inquiry& inquiry) {
        put_frame(output, to_wire(inquiry, service_.inquire(*permit_, inquiry)));
    }

    void on(const Follow& follow) {
        lookup::News news = service_.switchboard.follow(*permit_, from_wire(follow));
        if (news.is_known) put_frame(output, to_wire(follow, std::move(news)));
    }

    void on(const Find& find) {
        Found found{.request = find.request};
        if (find.kind == NameKind::venue) {
            const auto venue = service_.switchboard.backend().find_venue(find.name);
            return put_frame(output, Found{find.request, venue ? raw(*venue) : not_found});
        }
        sought_[find.kind == NameKind::account ? 0 : 1] = find.name;
        if (find.kind == NameKind::account) {
            if (const auto id = permit_->find_account(find.name)) found.id = raw(*id);
        } else if (const auto id = service_.switchboard.backend().find_instrument(find.name)) {
            found.id = raw(*id);
        }
        put_frame(output, found);
    }

    BinaryService& service_;
    Nonce nonce_{};
    Permit* permit_ = nullptr;
    std::uint32_t issue_ = 0;
    std::string trader_;  // These two are of the next order.
    VenueId venue_ = usual_venue;
    std::optional<Login> login_;  // Proved, but not yet welcomed.
    std::shared_ptr<Conversation> conversation_;
    // The last account and symbol. The record of an order for one that wasn't found names them.
    std::array<std::string, 2> sought_;
    Instant heard_at_;
    Instant heartbeat_at_;
};

std::unique_ptr<Session> BinaryService::accept(Instant now) {
    return std::make_unique<BinarySession>(*this, now);
}

}  // namespace

std::unique_ptr<Service> make_binary_service(Switchboard& switchboard, std::span<Permit> permits,
                                             std::size_t reports_kept) {
    return std::make_unique<BinaryService>(switchboard, permits, reports_kept);
}

}  // namespace headroom::frontend
