#include "ledger/leader.h"

#include "base/meter.h"
#include "ledger/revisited_prices.h"
#include "ledger/tuning.h"

namespace headroom::ledger {

using tuning::urgent_per_tick;

// With a longer beat, stops would often come after the 2 ms for which gateways rely on them.
constexpr std::uint32_t beat_gateways_max = tuning::look_interval / Policies{}.beat_per_gateway;

Leader::Leader(Office office, Understudy&& understudy, const Silences& silences,
               const Policies& policies, prices::Client& prices, Lender* lender, std::uint32_t node,
               Instant now)
    : office_(std::move(office)),
      prices_(prices),
      sessions_(office_, silences, now),
      roll_call_(office_, sessions_),
      recovery_(office_, sessions_),
      budgets_(office_, sessions_, policies, std::move(understudy), prices, lender, now),
      intake_(office_, sessions_, budgets_, recovery_, policies),
      runs_(office_, budgets_, policies),
      drop_copies_(office_, budgets_, terms_, policies, node, now),
      left_out_(office_, budgets_),
      commands_(office_, sessions_, budgets_, terms_, counts_),
      revisions_(office_, sessions_, budgets_, prices),
      views_(office_, budgets_, recovery_),
      unannounced_node_(node),
      elected_at_(now),
      rhythm_(std::min(office_.settings.topology.gateways, beat_gateways_max) *
                  policies.beat_per_gateway,
              office_.settings.tick) {
    office_.release();  // Gateways answer its invitations while it values their accounts.
}

// Each of these messages begins with its shard. That is read in place, since a node that leads
// several would otherwise decode each message once for each.
template <class Message>
bool Leader::take(Instant now, NodeId from, Frame frame, Handler<Message> handler) {
    if (frame.type != Message::type) return false;
    std::uint32_t shard = 0;
    if (Bytes body = frame.body; wire::take(body, shard) && shard != office_.shard) return false;
    const auto handle = [&](const Message& message) { (this->*handler)(now, from, message); };
    if constexpr (std::is_same_v<Message, BudgetReport>) {
        return office_.host.dispatch(frame, report_, handle);
    } else {
        return office_.host.dispatch<Message>(frame, handle);
    }
}

bool Leader::on_message(Instant now, NodeId from, Frame frame) {
    rhythm_.on_time(now);
    // A risk worker's messages, and the feed's, are for every shard on the node.
    Host& host = office_.host;
    host.dispatch<WorkerStatus>(frame, [&](const WorkerStatus& status) {
        const bool fresh = now < prices_.fresh_until();
        runs_.on_status(now, from, status, fresh ? prices_.prices() : std::span<const Price>{});
    });
    host.dispatch<RunReply>(frame, [&](const RunReply& reply) { runs_.on_reply(now, reply); });
    host.dispatch<PricesRevisited>(frame, [&](const PricesRevisited& word) {
        const auto news = news_in(word, office_.books);
        if (!news.outlived.empty()) office_.commit(news);
    });

    return take(now, from, frame, &Leader::on_report) ||
           take(now, from, frame, &Leader::on_drop_batch) ||
           take(now, from, frame, &Leader::on_detoured_batch) ||
           take(now, from, frame, &Leader::on_detour_taken) ||
           take(now, from, frame, &Leader::on_orders) ||
           take(now, from, frame, &Leader::on_absence) ||
           take(now, from, frame, &Leader::on_probe) ||
           take(now, from, frame, &Leader::on_command) ||
           take(now, from, frame, &Leader::on_shard_query) ||
           take(now, from, frame, &Leader::on_account_query) ||
           take(now, from, frame, &Leader::on_room_query) ||
           take(now, from, frame, &Leader::on_past_query) ||
           take(now, from, frame, &Leader::on_terms_query) ||
           take(now, from, frame, &Leader::on_move_request) ||
           take(now, from, frame, &Leader::on_move_progress) ||
           take(now, from, frame, &Leader::on_delivery) || recovery_.on_message(now, from, frame) ||
           roll_call_.on_message(now, from, frame) || left_out_.on_message(now, from, frame) ||
           editions_.on_message(from, frame) || counts_.on_message(from, frame) ||
           budgets_.on_credit_message(now, from, frame);
}

void Leader::on_report(Instant now, NodeId from, const BudgetReport& report) {
    if (report.sequence == 0 && editions_.holds_back(from, report.edition)) return;
    if (report.sequence == 0) work_due_ = now;  // Its gateway waits for a first update.
    intake_.on_report(now, from, report);
    runs_.on_report(report);
}

void Leader::on_absence(Instant /*now*/, NodeId from, const AbsenceReport& report) {
    absences_.on_report(from, report);
}

void Leader::on_drop_batch(Instant now, NodeId from, const DropBatch& batch) {
    drop_copies_.on_batch(now, from.index, batch);
}

void Leader::on_detoured_batch(Instant now, NodeId /*from*/, const DetouredBatch& detoured) {
    drop_copies_.on_batch(now, detoured.exchange, detoured.batch);
}

void Leader::on_detour_taken(Instant now, NodeId /*from*/, const DetourTaken& /*taken*/) {
    drop_copies_.on_detour_taken(now);
}

void Leader::on_orders(Instant /*now*/, NodeId /*from*/, const OrdersAnswer& answer) {
    budgets_.on_orders(answer);
}

void Leader::on_probe(Instant now, NodeId from, const LeaderProbe& probe) {
    if (!runs_.is_opening(now)) sessions_.on_probe(now, from, probe);
}

void Leader::on_command(Instant now, NodeId from, const CommandRequest& request) {
    // Until then an exchange that has never spoken passes for heard, so the sender asks again.
    const std::uint32_t exchange = request.command.target;
    if (request.command.kind == CommandKind::retire_exchange && office_.shard == 0 &&
        now - elected_at_ < 2 * drop_silence_max && exchange < office_.routes.size() &&
        office_.routes[exchange].clock == ExchangeRoute{}.clock)
        return;
    if (receiver_.holds_back(request.command)) return;
    // The opening runs of a large import take a while, and a kill switch needs none of them.
    if (!(runs_.is_opening(now) || leftovers_.is_behind()) ||
        request.command.kind == CommandKind::kill) {
        commands_.on_request(now, from, request);
        has_command_ = true;
    }
}

// Tools repeat a question until it is answered, so a leader that had fallen behind would find many
// copies of it, and fall further behind. So it makes one pass at a time, and one for all the
// copies.
void Leader::on_shard_query(Instant now, NodeId from, const ShardQuery& query) {
    commands_.own_feeds.on_query(now, query);
    if (query.brief != 0) return answer(now, from, query, {});
    const bool is_copy = std::ranges::any_of(passes_, [&](const Views::Pass& each) {
        return each.asker == from && each.query == query;
    });
    if (!is_copy && passes_.size() < tuning::passes_waiting_max) passes_.push_back({from, query});
}

void Leader::answer(Instant now, NodeId to, const ShardQuery& query, ShardView sums) {
    ShardView view = views_.of_shard(query, std::move(sums));
    view.opened = runs_.opened();
    view.shards = office_.settings.topology.shards;
    if (query.with_additions != 0) view.cutoffs = office_.books.standing().cutoffs;
    view.retired_exchanges = office_.books.standing().retired_exchanges;
    view.venues = office_.books.standing().venues;
    view.reports = intake_.reports_of_use();
    revisions_.add_to(now, view, drop_copies_.exchanges_heard(now) == office_.books.exchanges());
    view.prices_fresh = now < prices_.fresh_until();
    view.risk_workers = static_cast<std::uint32_t>(runs_.workers());
    view.runs_failing = static_cast<std::uint32_t>(runs_.failing());
    office_.send(to, view);
}

void Leader::on_account_query(Instant now, NodeId from, const AccountQuery& query) {
    const auto is_expected = [&](AccountId id) { return office_.books.moves().expects(id); };
    if (std::ranges::any_of(query.accounts, is_expected)) return;
    for (const AccountId id : query.accounts) {
        if (office_.books.owns(id)) budgets_.revalue(now, id);
    }
    AccountView view = views_.of_accounts(now, query);
    for (const AccountId id : query.accounts)
        std::ranges::copy(office_.books.whereabouts(id), std::back_inserter(view.moved));
    if (view.accounts.size() == 1)
        view.accounts[0].terms = terms_.view_of(view.accounts[0].row.account);
    office_.send(from, view);
}

void Leader::on_terms_query(Instant /*now*/, NodeId from, const TermsQuery& query) {
    office_.send(from, terms_.view_of(query));
}

void Leader::on_room_query(Instant now, NodeId from, const RoomQuery& query) {
    if (!office_.books.owns(query.account)) return;
    budgets_.revalue(now, query.account);
    office_.send(from, views_.of_room(now, query));
}

void Leader::on_past_query(Instant /*now*/, NodeId from, const PastQuery& query) {
    const Books& books = office_.books;
    PastView view{
        query, books.commands().find(query.command_id) || books.moves().has_id(query.command_id)};
    for (const InstrumentId id : query.ended) {
        if (const auto found = books.final_prices().find(id); found != books.final_prices().end())
            view.final_prices.push_back({id, 0, found->second});
    }
    office_.send(from, view);
}

void Leader::on_move_request(Instant now, NodeId from, const MoveRequest& request) {
    if (!runs_.is_opening(now)) receiver_.on_request(now, from, request, budgets_.is_stormy(now));
}

void Leader::on_move_progress(Instant /*now*/, NodeId from, const MoveProgress& progress) {
    giver_.on_progress(from, progress);
}

void Leader::on_delivery(Instant now, NodeId from, const Delivery& delivery) {
    receiver_.on_delivery(now, from, delivery);
}

std::optional<std::pair<Office, Leader::LastStep>> Leader::leave_for_move(Instant now) {
    std::optional<LastStep> step;
    if (auto adoption = receiver_.take_adoption()) {
        step = std::move(*adoption);
    } else if (auto release = giver_.take_release(now)) {
        step = std::move(*release);
    }
    if (!step) return std::nullopt;
    office_.append(now);
    return std::pair{std::move(office_), std::move(*step)};
}

void Leader::prepare_entry(Instant now) {
    giver_.on_tick(now);
    receiver_.on_tick(now);
    drop_copies_.book_held(now);
    left_out_.on_tick(now);
    absences_.on_tick(now);
    if (leftovers_.on_tick(now)) budgets_.on_standing_changed(now);
    revisions_.on_tick(now);
    terms_.on_tick(now);
    editions_.on_tick(now);
    counts_.on_tick(now);
    unsettled_.on_tick();
    if (now >= prices_.fresh_until()) return;
    runs_.reopen_revised(now, prices_.prices());
    runs_.start_awaited(now, prices_.prices());
}

// All that was committed has been appended.
void Leader::follow_entry(Instant now) {
    drop_copies_.confirm(now);
    commands_.on_tick(now);
    roll_call_.on_tick(now, drop_copies_.exchanges_heard(now));
    recovery_.on_tick(now, roll_call_.can_judge(now));
    if (!passes_.empty() && views_.advance(now, passes_.front())) {
        Views::Pass& pass = passes_.front();
        answer(now, pass.asker, pass.query, std::move(pass.sums));
        passes_.pop_front();
    }
}

void Leader::do_round(Instant now, bool has_unread) {
    const Rhythm::Round round =
        rhythm_.begin(now, {.has_unread = has_unread,
                            .is_word_late = budgets_.is_word_late(),
                            .has_reviews = budgets_.is_urgent(),
                            .is_hurried = budgets_.is_hurried(),
                            .is_pressed = std::exchange(has_command_, false) ||
                                          budgets_.is_pressed() || runs_.is_opening(now),
                            .is_new = !sessions_.has_confirmed_any()});
    const bool has_entry = rhythm_.is_due(now);
    sessions_.on_tick(now);
    if (has_entry) prepare_entry(now);
    const bool opening = has_entry && runs_.on_tick(now);
    const bool behind = budgets_.work(now, drop_copies_.all_booked_until(), round, rhythm_.beat());
    const bool has_stops = budgets_.take_stops();
    const bool sends = (round.looks && rhythm_.sends(now, budgets_.is_word_late())) || has_stops;
    if (has_entry || sends) office_.append(now);
    if (sends) budgets_.send_updates(now);
    if (has_entry) follow_entry(now);
    const int per_tick = budgets_.is_urgent() ? urgent_per_tick : opening || behind ? 4 : 1;
    work_due_ = rhythm_.next(now, now + office_.settings.tick / per_tick);
}

Instant Leader::on_tick(Instant now) {
    const meter::Job job("leading");
    rhythm_.on_time(now);
    const bool is_reading = intake_.on_tick(now);
    const bool has_unread = drop_copies_.book_more(now) || is_reading;
    if (unannounced_node_ && intake_.has_heard_any()) {
        office_.trace(make_trace(TraceKind::leading, office_.shard, *unannounced_node_));
        unannounced_node_.reset();
    }
    if (now >= work_due_) do_round(now, has_unread);
    const meter::Job releasing("release");
    budgets_.on_saved();
    office_.release();
    if (rhythm_.is_timing()) return now;
    return has_unread ? now + office_.settings.tick / urgent_per_tick : work_due_;
}

}  // namespace headroom::ledger
