#include "broker/broker.h"

#include "broker/adoption.h"
#include "broker/known_names.h"
#include "broker/leg_fills.h"
#include "broker/scribe.h"
#include "broker/ticket_words.h"
#include "broker/units.h"
#include "broker/v1.h"
#include "broker/v5.h"
#include "protocol/names_in_use.h"

namespace headroom::broker {
namespace {

// In a shadow cluster, a trade of no known order waits this long for the copy of one, which is
// mostly a few milliseconds behind. Once booked, it would have to be taken back and booked again.
constexpr Duration mirror_patience = 100ms;
// A correction may have come while the adapter was away. A shard that runs is heard by then.
constexpr Duration inherited_positions_rest = 2 * positions_told_every;
constexpr std::size_t renamed_options_max = 1024;
constexpr std::size_t waiting_fills_max = 128;  // They are all written with each save.

std::optional<AllSaved> decode_saved(std::uint32_t version, Bytes bytes) {
    if (version == 1) {
        auto saved = v1::decode_saved(bytes);
        return saved ? std::optional(AllSaved{std::move(*saved)}) : std::nullopt;
    }
    AllSaved all;
    const auto take = [&](std::uint32_t since, auto& part) {
        return version < since || take_stored(version, bytes, part);
    };
    const bool is_whole = take(2, all.first) && take(3, all.third) && take(4, all.fourth) &&
                          take(5, all.fifth) && take(6, all.sixth) && bytes.empty();
    return is_whole ? std::optional(std::move(all)) : std::nullopt;
}

bool is_retold(const adapter::Event& first, const adapter::Event& named) {
    if (first.trade != named.trade) return false;
    adapter::Event renamed = first;
    renamed.id = named.id;
    renamed.replaces = named.replaces;
    return wire::encode(renamed) == wire::encode(named);
}

class VenueBroker final : public Broker {
public:
    VenueBroker(Host& host, const Settings& settings, NodeId self, const Reference& founding,
                Outlet& outlet)
        : Broker(host, settings, nullptr),
          self_(self),
          founded_with_(founding.extent()),
          reference_(founding),
          outlet_(outlet),
          securities_(reference_),
          stops_(settings, clearing_),
          orders_(settings, logins_, clearing_, observer_,
                  {host, self.index, reference_, securities_, stops_, outlet, circumstances_}),
          bookings_(reference_, securities_, orders_, clearing_, circumstances_,
                    late_.former_symbols()),
          held_(host, bookings_, stops_) {
        clearing_.name_holders_by(reference_);
        if (settings.shadow) bookings_.expect_late_orders();
        note_ends();
    }

    [[nodiscard]] std::uint64_t open_orders() const override { return orders_.open_orders(); }
    [[nodiscard]] const Reference& reference() const override { return reference_; }
    [[nodiscard]] const std::string& bookmark() const override { return bookmark_; }
    [[nodiscard]] ReferenceHeard reference_heard() const override { return circumstances_.heard; }
    [[nodiscard]] const Cutoffs& cutoffs() const override { return late_.cutoffs(); }

    void on_message(Instant now, NodeId from, Frame frame) override {
        if (follows_v1_) replay_v1(now, frame);
        if (follows_v5_ && from == self_) replay_v5(now, frame);
        if (from == self_) return on_link(now, frame);
        host_.dispatch<DropConfirm>(frame, [&](const DropConfirm& confirm) {
            if (!follows_v5_ && confirm.shard < settings_.topology.shards)
                orders_.on_shard_heard(now, confirm.shard);
            const auto end = unchecked_ends_.find(confirm.shard);
            if (end == unchecked_ends_.end()) return;
            if (confirm.saved > end->second) return outlet_.on_books_lost(confirm.shard);
            unchecked_ends_.erase(end);
        });
        // Only a closed day is asked about, and shard 0's word of that may never come.
        host_.dispatch<RestQuery>(frame, [&](const RestQuery& query) {
            circumstances_.heard.day_closed = true;
            if (query.id == 0 || !doubt().empty()) return;
            late_.on_answered(host_.wall_ns() * 1ns / 1s);
            if (!follows_v5_) return;
            v5_load_.was_asked = true;
            if (!orders_.is_up()) v5_night_.has_answered = true;
        });
        host_.dispatch<venue::ExchangeControl>(frame, [&](const venue::ExchangeControl& control) {
            if (control.action > venue::ExchangeAction::cancel_all) return host_.reject_frame();
            on_control(now, from, control);
        });
        host_.dispatch<VenueCommand>(frame, [&](const VenueCommand& command) {
            if (command.action > VenueAction::dismiss_account) return host_.reject_frame();
            if (command.id != last_answer_.id) last_answer_ = carry_out(now, command);
            host_.send(from, last_answer_);
        });
        host_.dispatch<KnownNamesQuery>(frame, [&](KnownNamesQuery query) {
            host_.send(from, KnownNames::in(reference_, query));
        });
        host_.dispatch<RequestsEnd>(frame,
                                    [&](const auto& end) { orders_.handover().on_answer(end); });
        host_.dispatch<NamesInUse>(frame, [&](auto used) { orders_.on_turns_in_use(used.turns); });
        if (orders_.handover().has_doubts() && !hears_despite_doubts(now, frame)) return;
        Counter::on_message(now, from, frame);
        unpark(now);
    }

    Instant on_tick(Instant now) override {
        circumstances_.closed_in_step =
            circumstances_.heard.day_closed && (circumstances_.closed_in_step || orders_.is_up());
        if (orders_.is_up()) circumstances_.is_logged_out = false, v5_night_ = {};
        orders_.handover().on_tick(now);
        unpark(now);
        orders_.claim_own_fills(now, unclaimed_,
                                std::bind_front(&VenueBroker::book_as_own, this, now));
        orders_.end_shown_own(now);
        orders_.on_tick(now);
        book_early_fills(now);
        book_overtaking_fills(now);
        late_.on_tick(now, circumstances_.heard);
        held_.on_tick(now);
        if (!follows_v1_) stops_.tell_ledgers();
        stops_.on_tick(now);
        flush(now);
        return has_backlog() || held_.has_work() ? now + 2 * settings_.tick : now + drop_heartbeat;
    }

    [[nodiscard]] Buffer save(Instant now) const override {
        Buffer bytes = wire::encode(std::pair{saved_magic, saved_version});
        wire::put(bytes, broker::Saved{Counter::save(now),
                                       orders_.keep(/*with_tickets=*/true),
                                       trades_to_save(),
                                       held_.save(),
                                       stops_.save(),
                                       all_learned(),
                                       bookmark_,
                                       circumstances_,
                                       {unchecked_ends_.begin(), unchecked_ends_.end()}});
        wire::put(bytes, SavedSince3{orders_.uncounted(), bookings_.trades().forgotten().save()});
        wire::put(bytes, SavedSince4{orders_.unasked()});
        wire::put(bytes, SavedSince5{{}, orders_.habits(), early_fills_, unclaimed_.save()});
        wire::put(bytes, SavedSince6{orders_.order_ids(), late_trades_to_save(), overtaking_fills_,
                                     names_to_save(), bookings_.undoing_order().save(),
                                     orders_.handover().save(/*with_names=*/true)});
        return bytes;
    }

    Result<> restore(Instant now, Bytes bytes) override {
        std::pair<std::uint64_t, std::uint32_t> format;
        if (!wire::take(bytes, format) || format.first != saved_magic) {
            return failure(
                "these are the books of a simulated exchange; a real venue needs a "
                "cluster that has never traded on this node");
        }
        if (format.second < 1 || format.second > saved_version) {
            return failure("the adapter's books have version {}, but this program reads {}",
                           format.second, saved_version);
        }
        auto all = decode_saved(format.second, bytes);
        if (!all) return failure("the adapter's books are damaged");
        return restore(now, format.second, std::move(*all));
    }

    Result<> take_over(Instant now, const Rows& rows) override {
        return table::read(now, rows).and_then([&](table::Books books) -> Result<> {
            if (!std::ranges::all_of(books.learned,
                                     [&](const auto& news) { return learn(news); })) {
                return failure("the adapter's books don't fit the reference files");
            }
            books.saved.first.reference = {reference_.since(reference_.extent())};
            bookings_.trades().begin_at(books.first_trade);
            return restore(now, saved_version, std::move(books.saved)).map([&] {
                for (const auto& list : books.lists) orders_.resume_list(list);
                orders_.inherit_positions(now, books.positions, inherited_positions_rest);
                books.version == saved_version ? scribe_.resume(now, rows, books.clock)
                                               : scribe_.replace(rows);
            });
        });
    }

    void for_each_open_request(const RequestVisitor& visit) override {
        using adapter::Ask;
        for (const Ticket& ticket : orders_.tickets().all()) {
            if (!ticket.is_open()) continue;
            visit(request_for(reference_, Ask::order, ticket, ticket.terms, ticket.terms.version),
                  ticket.stage != Stage::sent);
            if (ticket.is_amending())
                visit(
                    request_for(reference_, Ask::amend, ticket, ticket.amend, ticket.amend.version),
                    false);
        }
    }

    void write_changes(Instant now, Changes& changes) override { scribe_.write(now, changes); }

    void on_first_wanted(std::uint64_t number) override {
        orders_.handover().lost().on_first_wanted(number);
    }
    void on_refused(std::string_view id) override { orders_.count_as_lost(id); }

    [[nodiscard]] bool awaits_gateways(Instant now) const override {
        return orders_.handover().awaits_gateways(now);
    }

    [[nodiscard]] bool lets_orders_resume(Instant now) const override {
        return stops_.have_reached_gateways(now);
    }

    void on_sibling_at_work(std::uint32_t exchange, Instant time) override {
        bookings_.left_trades().on_at_work(exchange, time);
    }

private:
    venue::Orders& orders() override { return orders_; }
    [[nodiscard]] const venue::Orders& orders() const override { return orders_; }

    [[nodiscard]] std::string doubt() const override {
        if (!circumstances_.heard.is_current) {
            return "doesn't hear shard 0, and would miss a change of its instruments";
        }
        if (!overtaking_fills_.empty()) return "has a trade that it is about to book";
        const std::string held = held_.doubt();
        return held.empty() ? orders_.doubt() : held;
    }

    Result<> restore(Instant now, std::uint32_t version, AllSaved&& all) {
        follows_v1_ = version == 1;
        follows_v2_ = version <= 2;
        follows_v4_ = version <= 4;
        follows_v5_ = version <= 5;
        auto& [saved, added, later, latest, sixth] = all;
        if (auto restored = Counter::restore(now, saved.counter); !restored) return restored;
        stops_.restore(saved.stopped);
        orders_.handover().restore(std::move(sixth.handover));
        if (!learn(saved.reference) ||
            !orders_.take_back(now, std::move(saved.orders), added.uncounted, version)) {
            return failure("the adapter's books are damaged");
        }
        unchecked_ends_ = {saved.unchecked_ends.begin(), saved.unchecked_ends.end()};
        circumstances_ = saved.circumstances;
        orders_.restore_unasked(later.unasked);
        orders_.restore_habits(latest.habits);
        v5_night_ = later.night;
        v5_load_ = latest.load;
        if (!follows_v5_) orders_.restore_order_ids(now, sixth.order_ids);
        late_.restore(std::move(sixth.late_trades));
        bookings_.undoing_order().restore(sixth.undoing_order);
        overtaking_fills_ = std::move(sixth.overtaking_fills);
        if (sixth.names.size() > settings_.topology.shards)
            return failure("the adapter's books are damaged");
        for (std::uint32_t shard = 0; shard < sixth.names.size(); ++shard) {
            const std::vector<NamedEvent>& names = sixth.names[shard];
            clearing_.drop_copy(shard).names().assign(names.begin(), names.end());
        }
        early_fills_ = std::move(latest.early_fills);
        unclaimed_.restore(latest.unclaimed_fills);
        for (const Trade& trade : saved.trades) bookings_.trades().add(trade);
        bookings_.left_trades().on_restored(now);
        bookings_.trades().forgotten().restore(std::move(added.forgotten));
        if (follows_v2_) bookings_.follow_v2();
        if (follows_v4_) bookings_.follow_v4(), held_.follow_v4();
        if (follows_v5_) bookings_.follow_v5(), held_.follow_v5();
        held_.restore(std::move(saved.held));
        if (follows_v1_) bookings_.follow_v1(), held_.follow_v1();
        bookmark_ = std::move(saved.bookmark);
        return {};
    }

    [[nodiscard]] Learned all_learned() const {
        return {reference_.since(founded_with_), reference_.revised_since(0),
                reference_.restated_since(0)};
    }

    [[nodiscard]] table::Rest rest() const {
        return {orders_.keep(/*with_tickets=*/false),
                orders_.unasked(),
                orders_.uncounted(),
                orders_.unfinished_lists(),
                orders_.handover().save(/*with_names=*/false),
                held_.last_number(),
                stops_.save(),
                circumstances_,
                {unchecked_ends_.begin(), unchecked_ends_.end()},
                early_fills_,
                overtaking_fills_,
                late_.save_the_rest()};
    }

    Ticket* ticket_of(const Handover::Parked& parked) {
        return orders_.tickets().find(orders_.handover().letters_of(parked.login), parked.serial);
    }

    void unpark(Instant now) {
        if (orders_.handover().parked().empty()) return;
        const auto has_ticket = [&](const auto& parked) { return ticket_of(parked) != nullptr; };
        for (const auto& [login, serial, said] : orders_.handover().take_parked(has_ticket)) {
            on_report(now, said.event, said.stop_price);
        }
    }

    // The fills of the orders that have turned up must not wait for those that haven't.
    bool hears_despite_doubts(Instant now, Frame frame) {
        host_.dispatch<CloseLogin>(frame, [&](const CloseLogin& close) {
            const venue::Login* login = logins_.find(close.login);
            if (login != nullptr && login->session && orders_.handover().give_up(*login))
                adopt_orders_of(now, logins_[login->place]);
        });
        Incarnation login{};
        const bool is_batch = frame.type == OrderBatch::type || frame.type == LabelledBatch::type;
        return !is_batch || !wire::take(frame.body, login) ||
               !orders_.handover().has_given_up(login);
    }

    void before_closing(Instant now, venue::Login& login) override {
        adopt_orders_of(now, login);
        orders_.handover().blocks().forget(login.place);
    }

    // Its gateway will repeat nothing more.
    void adopt_orders_of(Instant now, venue::Login& login) {
        const auto adopted =
            orders_told_in(orders_.handover(), login.place, reference_, securities_);
        for (const auto& [order, number] : adopted) orders_.adopt(now, login, order, number);
        unpark(now);
        for (const auto& [order, number] : adopted) {
            if (Ticket* ticket = ticket_of({login.place, order.serial}))
                orders_.give_up_adopted(now, *ticket);
        }
        if (!adopted.empty()) stops_.tell_ledgers();
    }

    // An end from an earlier start stays: the venue's resends may since have filled the lack.
    void note_ends() {
        for (std::uint32_t shard = 0; shard < settings_.topology.shards; ++shard) {
            unchecked_ends_.emplace(shard, clearing_.drop_copy(shard).end());
        }
    }

    // Version 1 kept no trade's contract, and version 2 took no notice of a load for an option.
    [[nodiscard]] std::vector<Trade> trades_to_save() const {
        std::vector<Trade> trades = bookings_.trades().save();
        if (!follows_v2_) return trades;
        for (Trade& trade : trades) {
            if (!reference_.is_listed(trade.instrument)) continue;
            const Contract& contract = reference_.contract(trade.instrument);
            const bool is_revised = reference_.edition_of(contract.underlying) != 0;
            if (trade.contract == 0) {
                trade.contract =
                    is_revised ? superseded_contract : hash_contract(reference_, trade.instrument);
            } else if (is_revised && contract.is_option() &&
                       trade.business_date != reference_.date()) {
                trade.contract = superseded_contract;
            }
        }
        return trades;
    }

    [[nodiscard]] LateTrades::Saved late_trades_to_save() const {
        if (!follows_v5_) return late_.save();
        return {.inherited = v5::cutoffs_of(v5_load_, v5_night_, reference_.date())};
    }

    [[nodiscard]] std::vector<std::vector<NamedEvent>> names_to_save() const {
        std::vector<std::vector<NamedEvent>> all;
        for (std::uint32_t shard = 0; shard < settings_.topology.shards; ++shard) {
            const std::deque<NamedEvent>& names = clearing_.drop_copy(shard).names();
            all.emplace_back(names.begin(), names.end());
        }
        return all;
    }

    void supersede_on(const std::set<InstrumentId>& underlyings) {
        if (underlyings.empty()) return;
        supersede_if([&](InstrumentId id) {
            return reference_.is_listed(id) &&
                   underlyings.contains(reference_.contract(id).underlying);
        });
    }

    void supersede_if(const std::function<bool(InstrumentId)>& is_loaded) {
        bookings_.trades().supersede_if(is_loaded);
        orders_.supersede_if(is_loaded);
    }

    bool learn(const Learned& news) {
        securities_.clear();
        if (!reference_.add(news.additions)) return false;
        reference_.take(news.restated);
        if (news.edition.number > reference_.edition()) reference_.take(news.edition);
        return true;
    }

    void on_link(Instant now, Frame frame) {
        host_.dispatch<StateChanged>(frame, [&](auto changed) {
            orders_.set_state(changed.state);
            if (orders_.is_up()) stops_.on_in_step();
        });
        host_.dispatch<LossSuspected>(frame, [&](auto) { orders_.ask_about_all(now); });
        host_.dispatch<Restarted>(frame, [&](auto) { note_ends(), orders_.on_restart(now); });
        host_.dispatch<LoggedOut>(frame, [&](auto) { circumstances_.is_logged_out = true; });
        host_.dispatch<CutoffsStated>(frame, [&](const auto& stated) { on(now, stated.cutoffs); });
        host_.dispatch<Siblings>(frame, [&](Siblings now_are) {
            if (circumstances_.siblings.lacks_retired &&
                !std::exchange(now_are.lacks_retired, true))
                now_are.adapters &= circumstances_.siblings.adapters;
            circumstances_.siblings = now_are;
            hold(now, bookings_.left_trades().take_inherited());
        });
        host_.dispatch<ReferenceHeard>(frame, [&](ReferenceHeard heard) {
            const ReferenceHeard former = std::exchange(circumstances_.heard, heard);
            if (former.may_miss_a_split()) held_.try_again(now);
        });
        host_.dispatch<Bookmarked>(frame, [&](const auto& set) { bookmark_ = set.bookmark; });
        host_.dispatch<Reported>(frame, [&](const Reported& reported) { on(now, reported); });
        host_.dispatch<ReportedStop>(frame, [&](const ReportedStop& shown) {
            on(now, Reported{shown.event}, shown.stop_price);
        });
        if (!follows_v5_)
            host_.dispatch<Learned>(frame, [&](const Learned& news) { on(now, news); });
    }

    void replay_v1(Instant now, Frame frame) {
        if (frame.type == v1::reported_type) {
            if (const auto reported = v1::decode_reported(frame.body)) on(now, *reported);
        } else if (frame.type == v1::shard_view_type) {
            if (const auto news = v1::decode_shard_view(frame.body)) on(now, *news);
        }
    }

    void replay_v5(Instant now, Frame frame) {
        if (frame.type == v5::in_use_type) {
            clearing_.drop_copy(0).push({.account = any_account, .kind = DropKind::cleared});
        }
        host_.dispatch<v5::StatementLoaded>(frame, [&](auto) {
            supersede_if([](auto) { return true; });
            v5_load_.is_load = true;
        });
        host_.dispatch<v5::RevisedAt>(frame, [&](v5::RevisedAt at) {
            v5_night_.on_revised(at.time_s);
            v5_load_.on_revised({reference_.date(), at.time_s});
        });
        if (Learned news; frame.type == Learned::type && v5::read(frame.body, news)) on(now, news);
        if (frame.type != v5::reported_type && frame.type != v5::reported_stop_type) return;
        ReportedStop shown{.stop_price = no_stop};
        const bool is_whole = frame.type == v5::reported_type ? v5::read(frame.body, shown.event)
                                                              : v5::read(frame.body, shown);
        if (is_whole) on(now, Reported{shown.event}, shown.stop_price);
    }

    void replay_v5(std::set<InstrumentId> repriced, bool is_new_day) {
        v5_load_.is_load = is_new_day;
        supersede_on(repriced);
        std::erase_if(repriced, [&](InstrumentId id) {
            return !reference_.is_listed(id) || reference_.contract(id).retired != 0;
        });
        v5_load_.on_split(repriced);
    }

    void on(Instant now, const Reported& reported, Price stop_price = no_stop) {
        on_report(now, reported.event, stop_price);
    }

    void on_report(Instant now, const adapter::Event& event, Price stop_price) override {
        if (event.price.is_fine() && !is_of_a_fine_contract(event))
            return on_report(now, with_rounded_price(event), stop_price);
        if (is_rounded(event)) {
            host_.log(Severity::info,
                      fmt::format("trade {:?} is at {}, for which the books have {}", event.trade,
                                  event.cause, to_double(event.price)));
        }
        if (event.news == adapter::News::rumour && event.cause == shown_as_new)
            return orders_.on_shown_as_new(event);
        if (const auto legs = orders_.split_by_leg(now, event)) {
            if (orders_.handover().lost().any()) orders_.count_lost_in(event);
            for (const adapter::Event& each : *legs) on_named(now, each, no_stop);
            return book_leg_fills(now);
        }
        const std::optional<adapter::Event> own = orders_.with_own_name(now, event);
        on_named(now, own ? *own : event, stop_price);
    }

    bool is_of_a_fine_contract(const adapter::Event& event) {
        const Ticket* ticket = orders_.attribution().find(event).ticket;
        const auto id = ticket != nullptr ? std::optional(ticket->terms.request.instrument)
                                          : securities_.find(event.security);
        return id && reference_.is_listed(*id) && has_fine_prices(reference_.contract(*id).tick);
    }

    void on_named(Instant now, const adapter::Event& event, Price stop_price) {
        if (orders_.handover().lost().any()) orders_.count_lost_in(event);
        if (orders_.handover().has_doubts() &&
            orders_.attribution().find(event).ticket == nullptr &&
            orders_.handover().park(event, stop_price)) {
            // Meanwhile it is an orphan, as no kill switch could reach it.
            if (!adapter::is_trade(event.news)) orders_.on_event(now, event, stop_price);
            return;
        }
        if (event.news == adapter::News::found) return held_.on_found(event);
        if (adapter::is_trade(event.news) || event.news == adapter::News::missed) {
            return on_trade(now, event);
        }
        auto lack = bookings_.lack_in(event);
        if (lack && orders_.is_count_of_own(event)) lack.reset();
        lack ? on_trade(now, *lack) : bookings_.carry_count(event);
        const std::uint64_t names = orders_.venue_ids_learned();
        orders_.on_event(now, event, stop_price);
        book_early_fills(now);
        book_overtaking_fills(now);
        const bool lacks_fills = !follows_v2_ && orders_.lacks_fills(event);
        if (lacks_fills || !follows_v5_) claim_fills(now, event, lacks_fills);
        // A fill that was held as a repeat may be among them. And a bust may have that OrderID.
        if (lacks_fills || orders_.venue_ids_learned() != names) held_.try_again(now);
    }

    // Under an amend, only the venue's count says that it is time to give them to their order.
    void claim_fills(Instant now, const adapter::Event& state, bool lacks_fills) {
        if (unclaimed_.all().empty()) return;
        const auto [ticket, version] = orders_.attribution().find(state);
        if (ticket == nullptr || (follows_v5_ && !ticket->is_open())) return;
        if (ticket->is_amending() && !lacks_fills) return;
        const std::uint64_t number = ticket->number;
        const bool names_amend = ticket->is_amending() && version == ticket->amend.version;
        const auto names = follows_v5_ ? std::vector{OrderIds::print_of(state.venue_id)}
                                       : orders_.venue_ids_of(*ticket);
        for (Arrival& fill : unclaimed_.take(number, names, reference_.date())) {
            if (follows_v5_) orders_.set_venue_id(number, state.venue_id);
            if (orders_.attribution().find(fill.event).ticket == nullptr) continue;
            // Its total says whether it is the amend's. A last fill would pass by the name alone.
            if (names_amend && fill.event.open != 0) fill.event.id = state.id;
            if (!waits_for_an_answer(now, fill)) held_.on_report(now, fill);
        }
    }

    bool may_be_late(const adapter::Event& trade) {
        if (!follows_v5_) return late_.may_be_late(trade);
        if (v5_night_.may_cover(trade)) return true;
        const auto id = v5_load_.splits.empty() ? std::nullopt : securities_.find(trade.security);
        const auto underlying = id ? std::optional(reference_.contract(*id).underlying) : id;
        return !follows_v4_ && v5_load_.may_cover(trade, underlying, reference_.date());
    }

    void on_trade(Instant now, const adapter::Event& event) {
        // A statement has it, and its account may have come to the drop copy only with that.
        if (event.is_listed && event.may_be_repeat && event.time_s != 0 &&
            event.time_s < late_.cutoffs().load.time_s) {
            return;
        }
        const Arrival arrival{
            event, reference_.date(),
            may_be_late(event) ? Arrival::before_the_night : reference_.edition()};
        if (orders_.may_be_unanswered(event) || orders_.may_be_own(event))
            unclaimed_.add({arrival, orders_.last_ticket()});
        else if (orders_.may_be_of_a_lost_order(event))
            unclaimed_.add({arrival, UINT64_MAX});
        if (orders_.may_yet_claim(event, orders_.last_ticket())) {
            early_fills_.push_back({arrival, orders_.last_ticket()});
        } else if (!waits_for_its_order(now, arrival) && !waits_for_other_legs(now, arrival) &&
                   !waits_for_a_cutoff(now, arrival) && !waits_for_its_caller(now, arrival) &&
                   !waits_for_an_answer(now, arrival)) {
            book(now, arrival);
        }
    }

    // The end of its order may yet come under the OrderID, and must find its count.
    void book_as_own(Instant now, const Arrival& claimed, adapter::Event as_it_came) {
        std::erase_if(overtaking_fills_, [&](const OvertakingFill& each) {
            return each.ticket == 0 && is_retold(each.arrival.event, as_it_came);
        });
        book(now, claimed);
        as_it_came.news = adapter::News::rumour;
        as_it_came.is_latest = true;
        as_it_came.quantity = as_it_came.filled;
        as_it_came.trade.clear();
        bookings_.carry_count(as_it_came);
    }

    // Or holds it.
    void book(Instant now, const Arrival& arrival) {
        const std::uint64_t fills = clearing_.fills();
        held_.on_report(now, arrival);
        if (clearing_.fills() == fills) return;
        adapter::Event trade = arrival.event;
        const std::vector<AccountId> accounts = bookings_.accounts_of(trade);
        if (accounts.size() == 1)
            trade.account = std::string(reference_.account_name(accounts.front()));
        late_.on_booked(now, std::move(trade));
    }

    [[nodiscard]] bool has_waiting_fill(std::uint64_t ticket) const {
        return std::ranges::count(overtaking_fills_, ticket, &OvertakingFill::ticket) != 0;
    }

    // Such a trade is kept under ticket 0. The mirror tells it again if its order comes.
    bool waits_for_its_order(Instant now, const Arrival& arrival) {
        if (!settings_.shadow || !adapter::is_trade(arrival.event.news)) return false;
        if (orders_.attribution().find(arrival.event).ticket != nullptr) {
            std::erase_if(overtaking_fills_, [&](const OvertakingFill& each) {
                return each.ticket == 0 && is_retold(each.arrival.event, arrival.event);
            });
            return false;
        }
        if (overtaking_fills_.size() >= waiting_fills_max) return false;
        overtaking_fills_.push_back({arrival, 0, now});
        return true;
    }

    // A tool has been told that all is at rest, so the ledgers may have a load that this adapter is
    // about to hear of.
    bool waits_for_a_cutoff(Instant now, const Arrival& arrival) {
        if (follows_v5_ || !adapter::is_trade(arrival.event.news) || !late_.expects_cutoff() ||
            overtaking_fills_.size() >= waiting_fills_max) {
            return false;
        }
        overtaking_fills_.push_back({arrival, 0, now});
        return true;
    }

    bool waits_for_other_legs(Instant now, const Arrival& arrival) {
        if (arrival.event.part != adapter::Part::leg) return false;
        const Ticket* leg = orders_.attribution().find(arrival.event).ticket;
        if (leg == nullptr || leg->legs.empty()) return false;
        overtaking_fills_.push_back({arrival, leg->number, now});
        return true;
    }

    bool waits_for_its_caller(Instant now, const Arrival& arrival) {
        if (overtaking_fills_.size() >= waiting_fills_max ||
            !orders_.may_be_own_beside_a_close(arrival.event)) {
            return false;
        }
        overtaking_fills_.push_back({arrival, 0, now});
        return true;
    }

    bool still_waits(Instant now, const OvertakingFill& fill) {
        // A time from before the last boot may be any.
        const Duration waited = fill.since <= now ? now - fill.since : Duration::max();
        if (fill.ticket == 0 && waited < OvertakingFill::wait_max &&
            orders_.may_be_own_beside_a_close(fill.arrival.event))
            return true;
        if (fill.ticket == 0)
            return waited < (late_.expects_cutoff() ? reference_silence_max
                             : settings_.shadow     ? mirror_patience
                                                    : 0ms);
        const Ticket* ticket = orders_.ticket(fill.ticket);
        if (ticket != nullptr && !ticket->legs.empty()) return true;
        return has_waiting_fill(fill.ticket) || (waited < OvertakingFill::wait_max &&
                                                 orders_.overtakes_an_answer(fill.arrival.event));
    }

    bool waits_for_an_answer(Instant now, const Arrival& arrival) {
        const Ticket* ticket = orders_.attribution().find(arrival.event).ticket;
        if (ticket == nullptr ||
            !(has_waiting_fill(ticket->number) || orders_.overtakes_an_answer(arrival.event))) {
            return false;
        }
        overtaking_fills_.push_back({arrival, ticket->number, now});
        return true;
    }

    void book_leg_fills(Instant now) {
        const Duration least = late_.expects_cutoff() ? reference_silence_max : 0ms;
        for (;;) {
            auto fills = take_leg_fills(now, least, overtaking_fills_, orders_, bookings_);
            if (fills.empty()) return;
            const Ticket& leg = *orders_.ticket(fills.front().ticket);
            const SpreadTickets spread = orders_.spread_of(leg);
            auto& copy = clearing_.drop_copy(clearing_.shard_of(leg.terms.request.account));
            const std::uint64_t first = copy.end();
            const Quantity most = spread.most_booked();
            for (OvertakingFill& fill : fills) book_after_waiting(now, fill.arrival);
            orders_.check_balance(now, spread, spread.most_booked() < most);
            stops_.tell_ledgers();
            copy.bind_from(first);
        }
    }

    void book_after_waiting(Instant now, Arrival& arrival) {
        if (may_be_late(arrival.event)) arrival.edition = Arrival::before_the_night;
        book(now, arrival);
    }

    void book_overtaking_fills(Instant now) {
        if (overtaking_fills_.empty()) return;
        book_leg_fills(now);
        for (OvertakingFill& fill : std::exchange(overtaking_fills_, {})) {
            if (still_waits(now, fill)) {
                overtaking_fills_.push_back(std::move(fill));
            } else {
                book_after_waiting(now, fill.arrival);
            }
        }
    }

    void book_early_fills(Instant now) {
        for (EarlyFill& fill : std::exchange(early_fills_, {})) {
            if (orders_.may_yet_claim(fill.arrival.event, fill.last_ticket)) {
                early_fills_.push_back(std::move(fill));
            } else {
                book(now, fill.arrival);
            }
        }
    }

    void on(Instant now, const Cutoffs& cutoffs) {
        const Cutoffs& known = late_.cutoffs();
        if (cutoffs.load != known.load) orders_.on_load();
        if (late_.is_new(cutoffs.load, &known.load)) supersede_if([](auto) { return true; });
        std::set<InstrumentId> split;
        for (const auto& [id, cutoff] : cutoffs.splits) {
            if (late_.is_new(cutoff, known.split_of(id))) split.insert(id);
        }
        supersede_on(split);
        hold(now, late_.on_stated(cutoffs));
    }

    void hold(Instant now, const std::vector<adapter::Event>& notices) {
        for (const adapter::Event& notice : notices) {
            held_.on_report(now, {notice, reference_.date(), reference_.edition()});
        }
    }

    // Options are renamed one at a time. More at once have expired, and given their places back.
    [[nodiscard]] std::vector<std::string> symbols_given_up(const Additions& additions) const {
        std::vector<std::string> symbols, options;
        for (const auto& [id, number, instrument] : additions.turns) {
            if (follows_v5_ || number <= reference_.extent().turns || !reference_.is_listed(id) ||
                reference_.symbol(id) == instrument.symbol)
                continue;
            const Contract& contract = reference_.contract(id);
            if (contract.is_option() && contract.retired != 0) continue;
            (contract.is_option() ? options : symbols).emplace_back(reference_.symbol(id));
        }
        if (options.size() <= renamed_options_max)
            symbols.insert(symbols.end(), options.begin(), options.end());
        return symbols;
    }

    void on(Instant now, const Learned& news) {
        // A late report about a former holder must be held, and not booked for the next.
        std::set<AccountId> gone;
        for (const RestatedAccount& each : news.restated) {
            if (each.generation > reference_.generation_at(each.id)) gone.insert(each.id);
        }
        const auto repriced = follows_v5_ && !follows_v2_
                                  ? v5::repriced_by(news.edition, reference_)
                                  : std::set<InstrumentId>{};
        const Date former_date = reference_.date();
        const bool is_load = late_.is_new(late_.cutoffs().load, nullptr);
        const std::vector<std::string> symbols = symbols_given_up(news.additions);
        if (!learn(news)) return host_.reject_frame();
        scribe_.on_learned(news);
        hold(now, late_.on_renamed(symbols, is_load, host_.wall_ns() * 1ns / 1s));
        const bool is_new_day = reference_.date() != former_date;
        if (follows_v5_) {
            replay_v5(repriced, is_new_day);
        } else if (is_new_day) {
            orders_.on_new_day();
        }
        if (!gone.empty()) orders_.forget(gone), bookings_.trades().dismiss_all_of(gone);
        held_.try_again(now);
    }

    VenueAnswer carry_out(Instant now, const VenueCommand& command) {
        VenueAnswer answer{command.id};
        if (command.action == VenueAction::list) {
            held_.list(answer, command.target);
            orders_.list(answer.orders);
            return answer;
        }
        const bool ends = command.action == VenueAction::end_order;
        answer.count =
            ends ? (orders_.end(now, command.target) ? 1 : 0) : held_.dismiss(now, command);
        if (answer.count == 0) {
            answer.error = ends ? "no such order waits for the venue; cancel an open one first"
                                : "no such report is held";
            return answer;
        }
        host_.log(Severity::alert,
                  fmt::format(
                      "{:?} {} {:?}: {:?}", command.who,
                      ends ? "ended order" : fmt::format("dismissed {} held, named", answer.count),
                      command.target, command.why));
        return answer;
    }

    NodeId self_;
    Extent founded_with_;
    Reference reference_;
    Outlet& outlet_;
    Circumstances circumstances_;
    v5::UnheardNight v5_night_;
    v5::LastLoad v5_load_;
    std::vector<OvertakingFill> overtaking_fills_;
    std::vector<EarlyFill> early_fills_;
    UnclaimedFills unclaimed_;
    SecurityIndex securities_;
    Stops stops_;
    PlacedOrders orders_;
    LateTrades late_{reference_, securities_};
    Bookings bookings_;
    HeldReports held_;
    std::string bookmark_;
    VenueAnswer last_answer_;
    bool follows_v1_ = false;
    bool follows_v2_ = false;
    bool follows_v4_ = false;
    bool follows_v5_ = false;
    // Of the drop copies whose shards have not confirmed since a start, as they were then.
    std::map<std::uint32_t, std::uint64_t> unchecked_ends_;
    Scribe scribe_{settings_.topology,
                   {logins_, clearing_, orders_, bookings_, held_, late_, unclaimed_, bookmark_,
                    [this] { return rest(); }, [this] { return all_learned(); }}};
};

}  // namespace

std::unique_ptr<Broker> make_broker(Host& host, const Settings& settings, NodeId self,
                                    const Reference& founding, Outlet& outlet) {
    return std::make_unique<VenueBroker>(host, settings, self, founding, outlet);
}

}  // namespace headroom::broker
