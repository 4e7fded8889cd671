#include "simulation/real_venue.h"

#include "base/parse.h"
#include "client/names.h"
#include "fix_codec/tags.h"
#include "fix_venue/requests.h"
#include "history/venue_logs.h"
#include "protocol/passed_fields.h"
#include "simulation/true_time.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

constexpr int venues_time = 60;
constexpr int venues_list_id = 584;
constexpr int venues_reporting_type = 442;
constexpr Quantity venues_parts_max = 4;

}  // namespace

RealVenue::RealVenue(World& world, std::uint32_t index, Random random)
    : world_(world), index_(index), random_(random) {
    habits_.line_delay = random_.spread(30us, 3ms);
    constexpr std::array chances{0.0, 0.1, 0.5, 0.9};
    habits_.slow_chance = random_.pick(chances);
    habits_.slow_max = random_.spread(500ms, 6s);
    habits_.resends = random_.chance(0.8);
}

std::string RealVenue::fields_of_fill(Quantity lots) {
    return fmt::format("30=ARCX|851=1|12={}.0035", lots);
}

std::uint64_t RealVenue::log_on(Places& places) {
    ++session_;
    if (!habits_.resends) places.reports = reports_.size();
    for (std::size_t number = 0; number < orders_.size(); ++number) {
        if (orders_[number].is_open())
            say(number, 'I', orders_[number].id, {{venues_list_id, "1"}});
    }
    return next_wanted_;
}

// A question takes no number, as a link saves before it sends one.
void RealVenue::send(adapter::Request request) {
    world_.after(habits_.line_delay, [this, session = session_, request = std::move(request)] {
        if (session != session_) return;
        if (request.ask != adapter::Ask::status) ++next_wanted_;
        receive(request);
    });
}

void RealVenue::receive(const adapter::Request& request) {
    using adapter::Ask;
    namespace tag = fix::tag;
    world_.narrate("venue {}: gets {} {}", index_, "DGFH"[raw(request.ask)], request.id);
    const auto known = numbers_.find(request.ask == Ask::status ? request.id : request.replaces);
    if (request.ask == Ask::status) {
        if (known != numbers_.end()) return say(known->second, 'I', request.id);
        return post(reports_, {{tag::msg_type, "8"},
                               {tag::cl_ord_id, request.id},
                               {tag::exec_type, "I"},
                               {tag::ord_status, "8"},
                               {tag::side, "1"}});
    }
    if (request.ask != Ask::order && known == numbers_.end()) {
        return post(reports_, {{tag::msg_type, "9"},
                               {tag::cl_ord_id, request.id},
                               {tag::orig_cl_ord_id, request.replaces},
                               {tag::order_id, "NONE"},
                               {tag::ord_status, "8"},
                               {tag::cxl_rej_response_to, request.ask == Ask::amend ? "2" : "1"},
                               {tag::cxl_rej_reason, "1"}});
    }
    const std::size_t number = request.ask == Ask::order ? orders_.size() : known->second;
    const bool is_repeat = request.ask != Ask::cancel &&
                           std::exchange(marks_.at(request.venue_data).has_arrived, true);
    if (!numbers_.emplace(request.id, number).second || is_repeat)
        problem_ = fmt::format("sent_twice: venue {} has had {} before", index_, request.id);
    if (std::ranges::count(request.labels.fields, unlisted_tag, &Labels::Field::tag) != 0)
        problem_ = fmt::format("unlisted_tag: venue {} has had one in {}", index_, request.id);
    if (request.ask != Ask::order) return change(number, request);
    orders_.push_back({request.id, request, request.venue_data});
    for (const adapter::Leg& leg : request.legs) marks_.at(leg.venue_data).has_arrived = true;
    note(orders_.back(), venue::EventKind::accepted, request.quantity);
    ++pending_;
    if (!random_.chance(habits_.slow_chance)) return acknowledge(number);
    world_.after(random_.spread(1ms, habits_.slow_max), [this, number] { acknowledge(number); });
}

void RealVenue::acknowledge(std::size_t number) {
    Order& order = orders_[number];
    --pending_;
    if (venue::unpack(marks_[order.first].request.venue_data).fate == venue::Fate::reject) {
        end(number, '8', order.id);
    } else {
        order.status = '0';
        say(number, '0', order.id);
        play_script(number);
    }
    for (const adapter::Request& request : std::exchange(order.deferred, {}))
        change(number, request);
}

void RealVenue::change(std::size_t number, const adapter::Request& request) {
    namespace tag = fix::tag;
    Order& order = orders_[number];
    const bool is_amend = request.ask == adapter::Ask::amend;
    if (order.status == 'A') return order.deferred.push_back(request);
    if (!order.is_open() || request.replaces != order.id ||
        (is_amend && request.quantity <= order.filled)) {
        if (is_amend)
            note(request.venue_data, venue::EventKind::amend_rejected, request.quantity,
                 order.first);
        numbers_.erase(request.id);
        return post(reports_, {{tag::msg_type, "9"},
                               {tag::cl_ord_id, request.id},
                               {tag::orig_cl_ord_id, request.replaces},
                               {tag::order_id, std::to_string(number)},
                               {tag::ord_status, {order.status}},
                               {tag::cxl_rej_response_to, is_amend ? "2" : "1"},
                               {tag::cxl_rej_reason, "0"}});
    }
    if (!is_amend) return end(number, '4', request.id);
    order.terms = request;
    order.id = request.id;
    note(request.venue_data, venue::EventKind::amended, request.quantity, order.first);
    say(number, '5', request.id, {{tag::orig_cl_ord_id, request.replaces}});
    play_script(number);
}

void RealVenue::play_script(std::size_t number) {
    Order& order = orders_[number];
    const auto script = venue::unpack(marks_[order.terms.venue_data].request.venue_data);
    const std::uint32_t own = ++order.script;
    if (script.fate == venue::Fate::rest) return;
    const Quantity parts = script.fate == venue::Fate::fill_in_parts ? venues_parts_max : 1;
    for (Quantity part = 1; part <= parts; ++part) {
        world_.after(script.life_us * 1us * part / parts, [=, this, &order] {
            if (order.script != own || !order.is_open()) return;
            const Quantity ratio = order.terms.legs.empty() ? 1 : order.terms.legs.back().ratio;
            const Quantity due =
                std::min<Quantity>(script.fill_quantity / ratio, order.terms.quantity);
            if (due * part / parts > order.filled) fill(number, due * part / parts - order.filled);
            if (part == parts && order.is_open()) end(number, 'C', order.id);
        });
    }
}

void RealVenue::fill(std::size_t number, Quantity lots) {
    Order& order = orders_[number];
    order.filled += lots;
    order.status = order.filled < order.terms.quantity ? '1' : '2';
    order.terms.legs.empty() ? note(order, venue::EventKind::fill, lots) : fill_legs(number, lots);
    say(number, 'F', order.id,
        {{fix::tag::exec_id, std::to_string(happenings_.size() - 1)},
         {fix::tag::last_qty, std::to_string(lots)},
         {fix::tag::last_px, client::decimal_of(order.terms.price)}});
    copies_.push_back(reports_.back());
}

// They trade at once, but are reported one by one.
void RealVenue::fill_legs(std::size_t number, Quantity spreads) {
    const Order& order = orders_[number];
    const std::size_t first = random_.below(order.terms.legs.size());
    for (std::size_t count = 0; count < order.terms.legs.size(); ++count) {
        const adapter::Leg& leg = order.terms.legs[(first + count) % order.terms.legs.size()];
        const adapter::Request alone{.account = order.terms.account,
                                     .security = leg.security,
                                     .side = leg.side,
                                     .short_sale = leg.short_sale};
        note(leg.venue_data, venue::EventKind::fill, spreads * leg.ratio, leg.venue_data);
        say(number, 'F', order.id,
            {{venues_reporting_type, "2"},
             {fix::tag::exec_id, std::to_string(happenings_.size() - 1)},
             {fix::tag::last_qty, std::to_string(spreads * leg.ratio)},
             {fix::tag::last_px, client::decimal_of(marks_[leg.venue_data].request.price)}},
            &alone);
        reports_.back().arrives += static_cast<std::int64_t>(count) * habits_.line_delay;
        world_.wake({Role::exchange, index_}, reports_.back().arrives - world_.now());
        copies_.push_back(reports_.back());
    }
}

void RealVenue::end(std::size_t number, char status, const std::string& id) {
    Order& order = orders_[number];
    order.status = status;
    note(order, venue::EventKind::cancelled, order.terms.quantity - order.filled);
    say(number, status, id, {{fix::tag::orig_cl_ord_id, id != order.id ? order.id : ""}});
}

void RealVenue::say(std::size_t number, char type, const std::string& id,
                    std::vector<fix::Field> more, const adapter::Request* leg) {
    namespace tag = fix::tag;
    const Order& order = orders_[number];
    const bool is_live = order.is_open() || order.status == 'A';
    more.insert(more.end(), {{tag::msg_type, "8"},
                             {tag::cl_ord_id, id},
                             {tag::orig_cl_ord_id, ""},
                             {tag::order_id, std::to_string(number)},
                             {tag::exec_id, fmt::format("R{}", reports_.size())},
                             {tag::exec_type, {type}},
                             {tag::ord_status, {order.status}},
                             {tag::cum_qty, std::to_string(order.filled)},
                             {tag::leaves_qty,
                              std::to_string(is_live ? order.terms.quantity - order.filled : 0)}});
    if (const auto lots = std::ranges::find(more, tag::last_qty, &fix::Field::tag);
        lots != more.end()) {
        for (const auto& [said, value] : fields_in(fields_of_fill(std::stoll(lots->value))))
            more.push_back({said, value});
    }
    // Of two fields with one tag, the first is read.
    std::ranges::copy(
        fix_venue::message_for(leg != nullptr ? *leg : order.terms, Price{1}, 0).fields,
        std::back_inserter(more));
    std::erase_if(more, [](const fix::Field& field) { return field.tag == venues_time; });
    post(reports_, std::move(more));
}

void RealVenue::post(std::deque<Message>& line, std::vector<fix::Field> fields) {
    line.push_back({world_.now() + habits_.line_delay, {std::move(fields)}});
    world_.wake({Role::exchange, index_}, habits_.line_delay);
}

void RealVenue::note(const Order& order, venue::EventKind kind, Quantity lots) {
    if (order.terms.legs.empty()) note(order.terms.venue_data, kind, lots, order.first);
    for (const adapter::Leg& leg : order.terms.legs)
        note(leg.venue_data, kind, lots * leg.ratio, leg.venue_data);
}

void RealVenue::note(std::size_t mark, venue::EventKind kind, Quantity lots, std::size_t first) {
    const OrderRequest& request = marks_[mark].request;
    const Token token{marks_[mark].login, request.serial, request.unit_charge};
    world_.narrate("venue {}: event {} for {} of account {}, token {:x}/{}", index_, raw(kind),
                   lots, raw(request.account), raw(token.incarnation), token.serial);
    happenings_.push_back(
        {world_.now(),
         first,
         {token, request.price, 0, request.replaces, request.account, request.instrument,
          static_cast<std::int32_t>(lots), kind, request.side}});
}

void RealVenue::mark(Incarnation login, OrderRequest& request) {
    if (request.kind > RequestKind::amend) return;
    const auto [found, is_new] =
        marks_by_token_.try_emplace({login, request.serial}, marks_.size());
    if (is_new) marks_.push_back({login, request});
    request.venue_data = found->second;
}

// What the adapter turns down by itself belongs in the history too.
void RealVenue::on_reports(const ReportBatch& batch) {
    for (const Report& report : batch.reports) {
        const auto found = marks_by_token_.find({report.token.incarnation, report.token.serial});
        const bool is_end = report.kind == ReportKind::rejected ||
                            report.kind == ReportKind::amend_rejected ||
                            report.kind == ReportKind::cancelled;
        if (!is_end || found == marks_by_token_.end()) continue;
        Marked& marked = marks_[found->second];
        if (marked.has_arrived || std::exchange(marked.is_turned_down, true)) continue;
        const bool is_amend = marked.request.kind == RequestKind::amend;
        note(found->second,
             is_amend ? venue::EventKind::amend_rejected : venue::EventKind::rejected,
             marked.request.quantity, 0);
    }
}

void RealVenue::on_drops(const DropBatch& batch, const Topology& topology) {
    for (const auto& [place, event, ids] : batch.names) {
        const auto mark = marks_by_token_.find({event.token.incarnation, event.token.serial});
        if (event.kind == DropKind::named && mark != marks_by_token_.end())
            marks_[mark->second].is_named = true;
        if (const auto fill = parse_number<std::size_t>(ids.exec_id);
            fill && event.kind == DropKind::fill) {
            const std::uint32_t first = topology.shard_of(without_generation(event.account));
            parts_[*fill][fill_id_in_history(event.id, batch.shard, first)] = event;
            if (ids.fields != fields_of_fill(happenings_.at(*fill).event.quantity))
                problem_ =
                    fmt::format("fields_lost: fill {} is recorded with {:?}", *fill, ids.fields);
        }
    }
    for (const DropEvent& event : batch.events) {
        if (closes_login(event.kind)) on_closed(event.token.incarnation, batch.shard, topology);
    }
}

// A skipped report may be all that there was of an order that has ended with no fill.
void RealVenue::on_closed(Incarnation login, std::uint32_t shard, const Topology& topology) {
    for (const Order& order : orders_) {
        const Marked& marked = marks_[order.first];
        const bool is_spent = order.status != 'A' && !order.is_open() && order.filled == 0;
        if (marked.login != login || marked.is_named || (is_spent && !habits_.resends) ||
            topology.shard_of(marked.request.account) != shard ||
            moved_.contains(marked.request.account))
            continue;
        problem_ = fmt::format("disowned: login {:x} was closed without {}, which venue {} has",
                               raw(login), order.id, index_);
    }
}

void RealVenue::record(history::Recorder& recorder) const {
    history::ExchangeLog log(recorder, index_);
    for (std::size_t place = 0; place < happenings_.size(); ++place) {
        auto [time, first, event] = happenings_[place];
        const auto parts = parts_.find(place);
        if (event.kind != venue::EventKind::fill) {
            if (first == 0 || marks_[first].is_named) log.on_event(history_time(time), event);
            continue;
        }
        Quantity lots_left = event.quantity;
        for (const auto& [id, part] :
             parts != parts_.end() ? parts->second : decltype(parts->second){}) {
            event.fill_id = id;
            lots_left -= event.quantity = part.quantity;
            log.on_event(history_time(time), event);
        }
        // The audit then finds a fill that no ledger has.
        event.fill_id = UINT32_MAX + place;
        event.quantity = static_cast<std::int32_t>(std::abs(lots_left));
        if (lots_left != 0) log.on_event(history_time(time), event);
    }
}

}  // namespace headroom::sim
