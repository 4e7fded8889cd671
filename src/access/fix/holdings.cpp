#include "fix/holdings.h"

namespace headroom::fix {

using State = SessionJournal::State;

constexpr Duration look_again_after = 5s;
// After a start of the whole cluster, a session's own gateway should be the first to take it.
constexpr Duration home_goes_first_by = 2s;
// A client may have been removed by mistake.
constexpr Duration leftover_kept_min = 1h;

Holdings::Holdings(frontend::Switchboard& switchboard, Keepers& keepers, ServiceOptions options)
    : switchboard_(switchboard), keepers_(keepers), options_(std::move(options)) {
    if (options_.notebook.empty()) return;
    if (const auto opened = notebook_.open(options_.notebook); !opened) {
        options_.log(Severity::warning,
                     fmt::format("FIX: {}; a crash may leave a Pending New with no Rejected",
                                 opened.error()));
    }
}

std::filesystem::path Holdings::old_file_of(const SessionName& name) const {
    return options_.old_folder / (name.client + ".fix");
}

void Holdings::claim_if_begun(frontend::Permit& permit) {
    const SessionName name{options_.gateway, permit.credentials().name};
    of_clients_.insert(name.journal());
    holdings_.erase({options_.gateway, {}, name.journal()});  // It is no leftover any more.
    clients_.insert(&permit);
    claim_if_begun(name, &permit);
}

void Holdings::claim_if_begun(const SessionName& name, frontend::Permit* permit) {
    if (holdings_.contains(name)) return;
    std::error_code error;
    const bool has_file = name.home == options_.gateway &&
                          (std::filesystem::exists(old_file_of(name), error) || error);
    holdings_[name] = {.permit = permit, .journal = keepers_.take(name, has_file)};
}

std::shared_ptr<const Holdings::Claim> Holdings::claim(Instant now, std::uint32_t home,
                                                       frontend::Permit& permit) {
    const SessionName name{home, permit.credentials().name};
    auto found = holdings_.find(name);
    if (found != holdings_.end() && !advance(now, name, found->second)) holdings_.erase(found);
    Holding& holding = holdings_[name];
    if (holding.permit == nullptr) {
        holding.permit = &permit;
        holding.journal = keepers_.take(name, home == options_.gateway);
    }
    holding.is_awaited = true;
    auto claim = holding.claim;
    if (!advance(now, name, holding)) holdings_.erase(name);
    return claim;
}

// A removed client's orders must still expire, and its journal holds on to the keepers' segments.
// So must the orders of a session that this gateway took over before it restarted.
void Holdings::claim_leftovers(Instant now) {
    for (const journal::JournalId journal : listed_.get()) {
        const SessionName name{gateway_of(journal::incarnation_of(journal)), {}, journal};
        if (of_clients_.contains(journal) || name == name.annals()) continue;
        if (name.home != options_.gateway) {
            const auto name_for = [&](const frontend::Permit* permit) {
                return SessionName{name.home, permit->credentials().name};
            };
            const auto client = std::ranges::find(
                clients_, journal, [&](const auto* each) { return name_for(each).journal(); });
            frontend::Permit* permit = client != clients_.end() ? *client : nullptr;
            elsewhere_[permit != nullptr ? name_for(permit) : name] = {permit,
                                                                       now + home_goes_first_by};
            continue;
        }
        holdings_[name] = {.discarded_from = now + leftover_kept_min,
                           .journal = keepers_.take(name, false)};
    }
}

// False once it is over.
bool Holdings::advance(Instant now, const SessionName& name, Holding& holding) {
    Claim& claim = *holding.claim;
    if (!claim.counterparty) {
        const Result<> taken = take(now, name, holding);
        if (!taken) claim.refusal = taken.error();
        return taken.has_value();
    }
    if (!claim.counterparty->is_lost()) return true;
    // The new holder follows orders in the records, which have them only after a reclaim.
    if (claim.counterparty->has_joined()) keepers_.seal(switchboard_.backend().incarnation());
    claim.counterparty.reset();
    note_held_elsewhere(now, name, holding);
    claim.refusal = "another gateway has taken its session";
    options_.log(Severity::warning, fmt::format("FIX: {}: {}", name.client, claim.refusal));
    return false;
}

Result<> Holdings::take(Instant now, const SessionName& name, Holding& holding) {
    const bool is_home = name.home == options_.gateway;
    if (holding.journal) {
        if (holding.journal->state() == State::absent && is_home && holding.is_awaited) {
            holding.journal = keepers_.take(name, true);
        }
        const State state = holding.journal->state();
        if (state == State::taking) return {};
        if (state == State::absent)
            return failure("{} has not begun its session",
                           comp_id_of(name.home, switchboard_.backend().is_shadow()));
        if (state != State::held) {
            note_held_elsewhere(now, name, holding);
            return failure("another gateway holds its session");
        }
        holding.taken_at = now;
        std::optional<Beginning> beginning;
        if (is_home) beginning = {old_file_of(name), options_.has_lost_no_file};
        std::vector<Notebook::Name> used;
        if (holding.journal->follows_accepted_loss()) used = notebook_.names_of(name.journal());
        const auto open = [](auto... arguments) {
            auto store = Store::open(std::move(arguments)...);
            return store ? Opened{std::move(*store)} : Opened{nullptr, store.error()};
        };
        holding.store = std::async(options_.reading, open, name, std::move(holding.journal),
                                   beginning, Moment{now, options_.wall_us() * 1000},
                                   Annals::Options{[&keepers = keepers_, name] {
                                                       return keepers.take(name.annals(), true);
                                                   },
                                                   options_.reading, options_.ended_orders_max},
                                   std::move(used));
    }
    if (!holding.read) {
        if (holding.store.wait_for(0s) == std::future_status::timeout) return {};
        auto [store, error] = holding.store.get();
        if (!store) {
            options_.log(Severity::alert,
                         fmt::format("FIX: can't open {}'s session: {}", name.client, error));
            return tl::unexpected(error);
        }
        holding.read = std::move(store);
    }
    // The keepers let a gateway take its own session at once. But a process on another ring may
    // still be running under this number, and is sure of the session for a term. See Pulse.
    const Holder last = holding.read->holder();
    if (last.gateway == options_.gateway && last.ring_identity != options_.ring_identity &&
        now - holding.taken_at < options_.lease_term * 3 / 2) {
        return {};
    }
    serve(name, holding, std::move(holding.read));
    return {};
}

// Its client may be away when that gateway goes, and somebody must still expire its orders.
void Holdings::note_held_elsewhere(Instant now, const SessionName& name, const Holding& holding) {
    if (name.home != options_.gateway || name.client.empty()) return;
    elsewhere_[name] = {holding.permit, now + look_again_after};
}

void Holdings::serve(const SessionName& name, Holding& holding, std::unique_ptr<Store> store) {
    if (store->old_file() == OldFile::damaged) {
        options_.log(Severity::alert, fmt::format("FIX: {} is damaged, and may have lost orders",
                                                  old_file_of(name).string()));
    }
    if (holding.permit == nullptr) {
        holding.permit = &removed_clients_.emplace_back(
            frontend::Credentials{.name = store->client(), .accounts = {"*"}},
            switchboard_.backend());
    }
    const Holder last = store->holder();
    if (last.gateway == options_.gateway && last.ring_identity == options_.ring_identity) {
        const Notebook::Mark mark = notebook_.mark_of(name.journal());
        store->doubted().narrow(mark.first_id, mark.end);
    }
    store->set_holder({options_.gateway, options_.ring_identity});
    holding.claim->counterparty = std::make_unique<Counterparty>(
        switchboard_, *holding.permit, comp_id_of(name.home, switchboard_.backend().is_shadow()),
        std::move(store), options_, notebook_, name.journal());
}

// Another gateway's session, which nobody has asked for here, is kept only for its ExpireTimes.
bool Holdings::can_give_up(const SessionName& name, const Holding& holding) const {
    Counterparty* counterparty = holding.claim->counterparty.get();
    return name.home != options_.gateway && !holding.is_awaited && counterparty != nullptr &&
           !counterparty->has_orders_to_expire() && counterparty->wind_up();
}

bool Holdings::on_turn() {
    bool worked = false;
    for (const auto& [name, holding] : holdings_) {
        if (holding.claim->counterparty) worked |= holding.claim->counterparty->on_turn();
    }
    return worked;
}

void Holdings::on_tick(Instant now) {
    if (listed_.valid() && listed_.wait_for(0s) != std::future_status::timeout)
        claim_leftovers(now);
    std::erase_if(elsewhere_, [&](const auto& each) {
        const auto [permit, due] = each.second;
        if (now >= due) claim_if_begun(each.first, permit);
        return now >= due;
    });
    for (auto next = holdings_.begin(); next != holdings_.end();) {
        auto& [name, holding] = *next;
        if (!advance(now, name, holding) || can_give_up(name, holding)) {
            next = holdings_.erase(next);
            continue;
        }
        if (const auto& counterparty = holding.claim->counterparty) {
            if (now >= holding.discarded_from) counterparty->discard_if_spent();
            counterparty->on_tick(now);
        }
        ++next;
    }
}

bool Holdings::wind_up() {
    bool is_done = true;
    for (const auto& [name, holding] : holdings_) {
        if (holding.claim->counterparty) is_done &= holding.claim->counterparty->wind_up();
    }
    return is_done;
}

}  // namespace headroom::fix
