#include "frontend/binary_service.h"

#include <fmt/core.h>
#include <sodium.h>

#include <map>

#include "base/invariant.h"
#include "frontend/seat.h"

namespace headroom::frontend {
namespace {

using namespace client;

constexpr int frames_per_turn_max = 64;
constexpr Duration silence_max = 10s;
constexpr std::size_t idle_seats_max = 32;

class BinaryService final : public Service {
public:
    BinaryService(Router& router, std::span<Permit> permits) : router(router), permits_(permits) {
        INVARIANT(sodium_init() >= 0);
        router.make_room = [this] { return drop_idle_seat(0); };
    }
    ~BinaryService() override { router.make_room = nullptr; }

    std::unique_ptr<Session> accept(Instant now) override;

    void on_tick(Instant /*now*/) override {
        std::erase_if(seats_, [](const auto& at) {
            return at.second->void_now() && at.second->idle_since();
        });
        while (drop_idle_seat(idle_seats_max)) continue;
    }

    Permit* authenticate(const Nonce& nonce, const Login& login) {
        for (Permit& permit : permits_) {
            if (permit.credentials().name != login.name) continue;
            const Proof wanted = prove(nonce, login.name, permit.credentials().secret);
            return crypto_verify_32(wanted.data(), login.proof.data()) == 0 ? &permit : nullptr;
        }
        return nullptr;
    }

    std::shared_ptr<Seat> find_seat(Connection connection) {
        const auto found = seats_.find(connection);
        return found == seats_.end() || found->second->void_now() ? nullptr : found->second;
    }

    std::shared_ptr<Seat> new_seat(Permit& permit) {
        auto seat = std::make_shared<Seat>(router, permit);
        if (!seat->join()) return nullptr;
        if (seat->void_now() && seats_.size() >= router.backend().connections_max()) return nullptr;
        return seats_[seat->connection()] = seat;
    }

    Outcome inquire(Permit& permit, const Inquiry& inquiry) {
        if (!permit.allows(inquiry.account)) return {};
        const OrderId id = inquiry.id();
        if (const auto seat = find_seat(id.connection)) {
            return &seat->permit() == &permit ? seat->inquire(inquiry) : Outcome{};
        }
        // A seat of this incarnation is dropped only when all its approvals are saved.
        const bool vouched = router.has_left(id.connection);
        return router.look_up(permit, {id, inquiry.account, vouched}).outcome;
    }

    Router& router;

private:
    // If more than `spared` seats are idle, the client that has the most loses its oldest.
    bool drop_idle_seat(std::size_t spared) {
        struct Idle {
            std::size_t count = 0;
            std::pair<Instant, Connection> oldest{Instant::max(), {}};
        };
        std::map<const Permit*, Idle> by_client;
        std::size_t count = 0;
        for (const auto& [connection, seat] : seats_) {
            const auto since = seat->idle_since();
            if (!since) continue;
            Idle& idle = by_client[&seat->permit()];
            ++count, ++idle.count;
            idle.oldest = std::min(idle.oldest, {*since, connection});
        }
        if (count <= spared) return false;
        const auto most = std::ranges::max_element(
            by_client, {}, [](const auto& client) { return client.second.count; });
        return seats_.erase(most->second.oldest.second) != 0;
    }

    std::span<Permit> permits_;
    std::map<Connection, std::shared_ptr<Seat>> seats_;
};

class BinarySession final : public Session {
public:
    BinarySession(BinaryService& service, Instant now) : service_(service), heard_at_(now) {
        randombytes_buf(nonce_.data(), nonce_.size());
        put_frame(output, Greeting{.nonce = nonce_});
    }
    ~BinarySession() override {
        if (seat_) seat_->detach(*this, heard_at_);
    }

    bool on_input(Instant now, Bytes& in) override {
        const auto handler = [this](const auto& message) { on(message); };
        for (int count = 0; count < frames_per_turn_max; ++count) {
            if (ended) return false;
            const Parsed parsed = seat_ ? take_frame<Submit, Amend, Cancel, Heartbeat, Inquiry,
                                                     Find, Handled, CancelAll>(in, handler)
                                        : take_frame<Login>(in, handler);
            if (parsed == Parsed::malformed) end("malformed, oversized or unexpected frame");
            if (parsed != Parsed::handled) return false;
            heard_at_ = now;
        }
        return true;
    }

    void on_tick(Instant now) override {
        if (!seat_) return;
        if (now - heard_at_ > silence_max) return end("no heartbeat");
        seat_->dismiss_if_superseded();
        if (ended || now < heartbeat_at_) return;
        heartbeat_at_ = now + heartbeat_every;
        seat_->send_heartbeat();
    }

    [[nodiscard]] bool logged_in() const override { return seat_ != nullptr; }

private:
    void end(std::string cause) {
        put_frame(output, Goodbye{cause});
        refuse(std::move(cause));
    }

    void on(const Login& login) {
        if (login.version != protocol_version) {
            return end(fmt::format("this gateway speaks version {}", protocol_version));
        }
        permit_ = service_.authenticate(nonce_, login);
        if (permit_ == nullptr) return end("wrong name or secret");
        seat_ = service_.find_seat({login.incarnation, login.connection});
        if (!seat_ || &seat_->permit() != permit_) seat_ = service_.new_seat(*permit_);
        if (!seat_)
            return end("the gateway is not ready, or this client has its share of connections");
        seat_->attach(*this, login.reports);
    }

    void on(const Heartbeat& /*heartbeat*/) {}
    void on(const Submit& message) { on(Amend{.order = message}); }

    void on(const Handled& message) { on(message.request, from_wire(message)); }

    void on(const Amend& message, const Handling& handling = {}) {
        Order order = from_wire(message.order, seat_->connection());
        order.replaces.token = message.replaces;
        order.handling = handling;
        seat_->set_wants_room(message.order.wants_room != 0);
        seat_->submit(order, std::min<Duration>(message.order.patience_us * 1us, patience_max));
    }

    void on(const Cancel& message) {
        if (seat_->void_now()) {
            return put_frame(output, CancelRefused{message.token, Reason::gateway_down});
        }
        Router& router = service_.router;
        const Reason reason = router.is_foreign(message.token)
                                  ? router.cancel_foreign(*permit_, message.token, message.account,
                                                          seat_->connection())
                                  : router.cancel(*permit_, message.token);
        if (reason != Reason::none) put_frame(output, CancelRefused{message.token, reason});
    }

    void on(const CancelAll& message) {
        const Reason reason =
            seat_->void_now() ? Reason::gateway_down
                              : service_.router.cancel_all(*permit_, seat_->connection(), message);
        if (reason != Reason::none) put_frame(output, CancelRefused{message.token(), reason});
    }

    void on(const Inquiry& inquiry) {
        put_frame(output, to_wire(inquiry, service_.inquire(*permit_, inquiry)));
    }

    void on(const Find& find) {
        Found found{.request = find.request};
        if (find.kind == NameKind::account) {
            if (const auto id = permit_->find_account(find.name)) found.id = raw(*id);
        } else if (const auto id = service_.router.backend().find_instrument(find.name)) {
            found.id = raw(*id);
        }
        put_frame(output, found);
    }

    BinaryService& service_;
    Nonce nonce_{};
    Permit* permit_ = nullptr;
    std::shared_ptr<Seat> seat_;
    Instant heard_at_;
    Instant heartbeat_at_;
};

std::unique_ptr<Session> BinaryService::accept(Instant now) {
    return std::make_unique<BinarySession>(*this, now);
}

}  // namespace

std::unique_ptr<Service> make_binary_service(Router& router, std::span<Permit> permits) {
    return std::make_unique<BinaryService>(router, permits);
}

}  // namespace headroom::frontend
