#include "fix/service.h"

#include "base/parse.h"
#include "config/secrets.h"
#include "fix/holdings.h"
#include "fix_codec/framing.h"

namespace headroom::fix {
namespace {

using frontend::Permit;
using frontend::Session;
using frontend::Switchboard;

constexpr int steps_per_turn_max = 32;
constexpr int steps_per_catching_up = 8;  // A resend may have to unpack a page of the annals.
// For its session to be taken. That goes on meanwhile, so a later Logon may find it held.
constexpr Duration logon_waits_max = 10s;

std::string_view comp_id_stem(bool is_shadow) { return is_shadow ? "SHADOW" : "HEADROOM"; }

std::optional<std::uint32_t> gateway_in(const std::string& comp_id, bool is_shadow) {
    const auto gateway = parse_number<std::uint32_t>(
        std::string_view(comp_id).substr(std::min(comp_id.size(), comp_id_stem(is_shadow).size())));
    const bool is_sound = gateway && *gateway <= gateway_of(Incarnation{UINT64_MAX}) &&
                          comp_id_of(*gateway, is_shadow) == comp_id;
    return is_sound ? gateway : std::nullopt;
}

class FixService final : public Service {
public:
    FixService(Switchboard& switchboard, std::span<Permit> permits, Keepers& keepers,
               ServiceOptions options)
        : backend_(switchboard.backend()),
          is_shadow_(switchboard.backend().is_shadow()),
          own_name_(comp_id_of(options.gateway, is_shadow_)),
          holdings_(switchboard, keepers, std::move(options)) {
        for (Permit& permit : permits) add_client(permit);
    }

    void add_client(Permit& permit) override {
        clients_[permit.credentials().name] = &permit;
        holdings_.claim_if_begun(permit);
    }
    [[nodiscard]] const Permit& permit_of(const std::string& client) const {
        return *clients_.at(client);
    }

    [[nodiscard]] bool knows_kills() const { return backend_.knows_kills(); }
    std::unique_ptr<Session> accept(Instant now) override;
    bool on_turn() override { return holdings_.on_turn(); }
    void on_tick(Instant now) override { holdings_.on_tick(now); }
    bool wind_up() override { return holdings_.wind_up(); }

    // No session sees a stranger's message, so a stranger can't take one, or move its numbers.
    Result<std::shared_ptr<const Holdings::Claim>> admit(Instant now, const Incoming* logon) {
        if (logon == nullptr || logon->field(tag::msg_type) != "A")
            return failure("expected a valid Logon");
        const auto home = gateway_in(logon->field(tag::target_comp_id), is_shadow_);
        if (!home) return failure("TargetCompID must be {}, or another gateway's", own_name_);
        const auto client = clients_.find(logon->field(tag::sender_comp_id));
        if (client == clients_.end()) return failure("SenderCompID is not in the clients file");
        if (!config::is_same_secret(logon->field(tag::password),
                                    client->second->credentials().secret)) {
            return failure("wrong Password for {}", client->first);
        }
        if (!client->second->holds(client->second->issue()))
            return failure("the login {} is revoked", client->first);
        return holdings_.claim(now, *home, *client->second);
    }

private:
    const frontend::Backend& backend_;
    bool is_shadow_;
    std::string own_name_;
    Holdings holdings_;
    std::map<std::string, Permit*> clients_;
};

class FixConnection final : public Session {
public:
    explicit FixConnection(FixService& service) : service_(service) {}
    ~FixConnection() override {
        if (claim_ && claim_->counterparty) claim_->counterparty->detach(*this);
    }
    FixConnection(const FixConnection&) = delete;
    FixConnection& operator=(const FixConnection&) = delete;

    bool on_input(Instant now, Bytes& in) override {
        end_if_revoked(now);
        // A Logon waits until the gateway can tell whether its login is killed.
        if (!claim_ && !service_.knows_kills()) return !ended && !in.empty();
        if (claim_ && !logon_ && !ended) claim_->counterparty->begin_turn(now);
        for (int count = 0; count < steps_per_turn_max && !ended; ++count) {
            if (logon_ && !log_on(now)) break;
            if (claim_) {
                Counterparty& counterparty = *claim_->counterparty;
                if (counterparty.must_wait(now, next_ ? &*next_ : nullptr)) break;
                if (counterparty.catch_up()) {
                    count += steps_per_catching_up - 1;
                    continue;
                }
                if (next_) {
                    counterparty.receive(now, *std::exchange(next_, std::nullopt));
                    continue;
                }
            }
            std::string_view stream(reinterpret_cast<const char*>(in.data()), in.size());
            // A stranger's announcement of a large message is not waited for.
            if (!logged_in() && !message_size(stream)) {
                refuse("FIX: not FIX 4.4, or an oversized Logon");
                break;
            }
            const Framer::Cut cut = framer_.take(stream);
            in = in.last(stream.size());
            if (!cut.complete) return false;
            receive(now, cut.message);
            // A mass cancel may be the work of thousands of orders.
            if (cut.message != nullptr && cut.message->field(tag::msg_type).starts_with('q')) break;
        }
        return !ended;
    }

    void on_tick(Instant now) override { end_if_revoked(now); }
    [[nodiscard]] bool logged_in() const override { return claim_ != nullptr; }

private:
    void end_if_revoked(Instant now) {
        if (ended || permit_ == nullptr || permit_->holds(issue_)) return;
        if (logon_) return refuse("FIX: the login is revoked");
        claim_->counterparty->dismiss(now, "the login is revoked");
    }

    // FIX says to ignore a garbled message. The gap that it leaves brings a resend.
    void receive(Instant now, const Incoming* message) {
        if (!claim_) {
            auto claim = service_.admit(now, message);
            if (!claim) return refuse("FIX: " + claim.error());
            claim_ = std::move(*claim);
            permit_ = &service_.permit_of(message->field(tag::sender_comp_id));
            issue_ = permit_->issue();
            logon_ = *message;
            logon_came_ = now;
            log_on(now);
        } else if (message != nullptr && claim_->counterparty->must_wait(now, &*message)) {
            next_ = *message;
        } else if (message != nullptr) {
            claim_->counterparty->receive(now, *message);
        }
    }

    // True if the session has had the Logon.
    bool log_on(Instant now) {
        Result<> attached = failure("{}", claim_->refusal);
        if (claim_->counterparty) {
            if (claim_->counterparty->is_settling(now)) return false;
            attached = claim_->counterparty->attach(now, *this, *logon_);
        } else if (claim_->refusal.empty()) {
            if (now - logon_came_ < logon_waits_max) return false;
            attached = failure("the keepers have not given this gateway its session yet");
        }
        if (!attached) {
            refuse(fmt::format("FIX: refused a Logon of {}: {}", logon_->field(tag::sender_comp_id),
                               attached.error()));
        }
        logon_.reset();
        return !ended;
    }

    FixService& service_;
    Framer framer_;
    const Permit* permit_ = nullptr;
    std::uint32_t issue_ = 0;
    // Once it is attached, the connection ends if the claim loses its counterparty.
    std::shared_ptr<const Holdings::Claim> claim_;
    std::optional<Incoming> logon_;  // It waits for the session to be taken.
    Instant logon_came_;
    std::optional<Incoming> next_;  // It has been read, and waits its turn.
};

std::unique_ptr<Session> FixService::accept(Instant /*now*/) {
    return std::make_unique<FixConnection>(*this);
}

}  // namespace

std::string comp_id_of(std::uint32_t gateway, bool is_shadow) {
    return fmt::format("{}{}", comp_id_stem(is_shadow), gateway);
}

std::unique_ptr<Service> make_service(Switchboard& switchboard, std::span<Permit> permits,
                                      Keepers& keepers, ServiceOptions options) {
    return std::make_unique<FixService>(switchboard, permits, keepers, std::move(options));
}

}  // namespace headroom::fix
