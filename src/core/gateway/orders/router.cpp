#include "gateway/orders/router.h"

#include "protocol/late_mass_cancel.h"
#include "protocol/own_connection.h"
#include "protocol/positions.h"

namespace headroom::gateway {
namespace {

constexpr Duration heartbeat = 50ms;
constexpr Duration confirm_within = 10ms;

// Copies what belongs to the batch's requests, and drops what belongs to confirmed ones.
template <class Placed>
void copy_for(const OrderBatch& batch, std::deque<Placed>& all, std::uint64_t first_unconfirmed,
              std::vector<Placed>& copies) {
    copies.clear();
    if (all.empty()) return;
    const auto from = [&](std::uint64_t place) {
        return std::ranges::lower_bound(all, place, {}, &Placed::place);
    };
    copies.assign(from(batch.first), from(batch.first + batch.requests.size()));
    all.erase(all.begin(), from(first_unconfirmed));
}

}  // namespace

OrderRequest Router::request_for(std::uint64_t serial, const RingRecord& approval,
                                 std::uint32_t expires) {
    return {.serial = serial,
            .replaces = approval.related,
            .unit_charge = approval.unit_charge,
            .price = approval.price,
            .venue_data = approval.venue_data,
            .client_sequence = approval.sequence,
            .connection = approval.connection,
            .account = approval.account,
            .instrument = approval.instrument,
            .quantity = approval.quantity,
            .kind = approval.related == 0 ? RequestKind::order : RequestKind::amend,
            .side = approval.side,
            .flags = static_cast<std::uint8_t>((approval.is_market ? OrderRequest::market : 0) |
                                               (approval.closes ? OrderRequest::reduce_only : 0) |
                                               OrderRequest::flags_for(approval.generation)),
            .short_sale = approval.short_sale,
            .expires = expires};
}

void Router::route(Parcel parcel) {
    const OrderRequest& request = parcel.request;
    const Handling& handling = parcel.handling;
    Login& login = logins_[board_.exchange_of(request.instrument, parcel.venue)];
    if (!handling.is_plain()) login.handlings.push_back({login.requests.end(), handling});
    if (!parcel.labels.empty())
        login.labels.push_back({login.requests.end(), std::move(parcel.labels)});
    login.requests.push(request);
}

// A caller may repeat a cancel for as long as an exchange is away.
void Router::route_cancel(std::uint64_t serial, AccountId account, InstrumentId instrument,
                          VenueId venue, std::string labels) {
    Login& login = logins_[board_.exchange_of(instrument, venue)];
    if (login.overdue() && !login.cancels.insert(serial).second) return;
    if (!labels.empty()) login.labels.push_back({login.requests.end(), std::move(labels)});
    login.requests.push({.serial = serial,
                         .account = account,
                         .instrument = instrument,
                         .kind = RequestKind::cancel});
}

std::vector<Router::Parcel> Router::waiting_cancels() {
    std::vector<Parcel> cancels;
    // One for another incarnation's order waits at every exchange.
    boost::unordered_flat_set<std::tuple<std::uint64_t, std::uint64_t, AccountId>> seen;
    for (Login& login : logins_) {
        std::uint64_t place = login.requests.first();
        auto labels = std::ranges::lower_bound(login.labels, place, {}, &PlacedLabels::place);
        for (OrderRequest request : login.requests.unconfirmed()) {
            std::string_view own;
            if (labels != login.labels.end() && labels->place == place) own = (labels++)->packed;
            ++place;
            if (request.kind == RequestKind::cancel) {
                request.kind = RequestKind::foreign_cancel;
                request.replaces = raw(incarnation_);
            }
            if (request.kind == RequestKind::foreign_cancel &&
                seen.emplace(request.replaces, request.serial, request.account).second) {
                cancels.push_back({request, {}, std::string(own)});
            }
        }
    }
    return cancels;
}

bool Router::is_idle() const {
    return std::ranges::all_of(
        logins_, [](const Login& login) { return login.requests.unconfirmed().empty(); });
}

std::vector<std::uint64_t> Router::ends() const {
    std::vector<std::uint64_t> ends(logins_.size());
    std::ranges::transform(logins_, ends.begin(),
                           [](const Login& login) { return login.requests.end(); });
    return ends;
}

bool Router::is_confirmed_to(std::span<const std::uint64_t> ends) const {
    return std::ranges::equal(logins_, ends, [](const Login& login, std::uint64_t end) {
        return login.requests.first() >= end;
    });
}

void Router::withdraw(const IsStopped& is_stopped) {
    for (Login& login : logins_) {
        std::uint64_t place = login.requests.first();
        auto labels = std::ranges::lower_bound(login.labels, place, {}, &PlacedLabels::place);
        for (OrderRequest& request : login.requests.unconfirmed()) {
            std::string_view own;
            if (labels != login.labels.end() && labels->place == place) own = (labels++)->packed;
            if (request.kind <= RequestKind::amend &&
                is_stopped(request, venue_at(&login - logins_.data()), own))
                request.expires = withdrawn;
            ++place;
        }
    }
}

// Their expiry would do, but for an exchange whose clock has started again.
void Router::withdraw_stale(Instant now, Login& login) const {
    StreamSender<OrderRequest>& requests = login.requests;
    auto& lengths = login.lengths;
    if (lengths.empty() || lengths.back().second < requests.end()) {
        lengths.emplace_back(now, requests.end());
    }
    for (; !lengths.empty(); lengths.pop_front()) {
        const auto [reached_at, length] = lengths.front();
        if (length > requests.first() && now - reached_at < age_max_) break;
        for (auto next = std::max(login.withdrawn_before, requests.first()); next < length;
             ++next) {
            requests.unconfirmed()[next - requests.first()].expires = withdrawn;
        }
        login.withdrawn_before = length;
    }
    if (!login.cancels.empty() && !login.overdue()) login.cancels.clear();
}

std::uint32_t Router::behind() const {
    std::uint32_t bits = retired_;
    for (std::uint32_t index = 0; index < logins_.size(); ++index) {
        bits |= std::uint32_t{logins_[index].overdue() || logins_[index].full()} << index;
    }
    return bits;
}

std::uint32_t Router::busy(Instant now) const {
    std::uint32_t bits = 0;
    for (std::uint32_t index = 0; index < logins_.size(); ++index) {
        const Login& login = logins_[index];
        const bool is_flooded = login.requests.unconfirmed().size() >= flood;
        bits |= std::uint32_t{now < login.working_until || is_flooded} << index;
    }
    return bits;
}

bool Router::any_full() const { return std::ranges::any_of(logins_, &Login::full); }

std::span<const Report> Router::on_reports(Instant now, NodeId from, const ReportBatch& batch) {
    if (batch.login != incarnation_ || from.index >= logins_.size()) return {};
    if ((retired_ >> from.index & 1) != 0) return {};
    Login& login = logins_[from.index];
    closed_ = closed_ || batch.closed != 0;
    if (batch.requests_wanted > login.requests.first()) login.working_until = now + age_max_ / 2;
    login.requests.confirm(now, batch.requests_wanted);
    const auto fresh = fresh_part(login.reports_wanted, batch.first, batch.reports);
    login.reports_wanted += fresh.size();
    login.owes_confirmation = login.owes_confirmation || !batch.reports.empty();
    return fresh;
}

void Router::on_query(NodeId from, const RequestsQuery& query) {
    if (query.login != incarnation_ || from.index >= logins_.size()) return;
    StreamSender<OrderRequest>& requests = logins_[from.index].requests;
    requests.rewind();
    host_.send(from, RequestsEnd{query, requests.end()});
}

void Router::send_batch(Instant now, std::uint32_t exchange) {
    Login& login = logins_[exchange];
    if (!board_.routes_orders()) [[unlikely]] {
        for (OrderRequest& each : batch_.requests) {
            if (each.kind == RequestKind::order) each.kind = own::order;
            if (each.kind == RequestKind::amend) each.kind = own::amend;
        }
    }
    if (!login.mass_cancels.empty()) [[unlikely]] {
        std::vector<PlacedMassCancel> sent;
        copy_for(batch_, login.mass_cancels, login.requests.first(), sent);
        for (const auto& [place, asked] : sent)
            set_delay(batch_.requests[place - batch_.first], now - std::min(asked, now));
    }
    std::vector<PlacedLabels> labels;
    copy_for(batch_, login.handlings, login.requests.first(), batch_.handlings);
    copy_for(batch_, login.labels, login.requests.first(), labels);
    if (labels.empty()) return host_.send({Role::exchange, exchange}, batch_);
    host_.send({Role::exchange, exchange}, LabelledBatch{batch_, std::move(labels)});
}

// After that time, no exchange believes an older position anyway.
void Router::set_edition(Instant now, std::uint32_t edition) {
    if (std::exchange(edition_, edition) != edition) {
        tells_edition_until_ = now + positions_believed_for;
    }
}

void Router::on_rules(Instant now, const Rules& rules) {
    retired_ |= rules.retired_exchanges & static_cast<std::uint32_t>((1ULL << logins_.size()) - 1);
    if (rules.venues.names.size() > logins_.size() && !std::exchange(has_told_of_file_, true)) {
        host_.log(
            Severity::alert,
            fmt::format(
                "every order is blocked until this gateway restarts with topology.exchanges = {}",
                rules.venues.names.size()));
    }
    if (rules.corrections.count <= corrections_) return;
    if (now >= tells_corrected_until_ || corrected_.size() > Corrections::latest_max)
        corrected_.clear();
    for (const auto [account, number] : rules.corrections.latest) {
        if (number > corrections_) corrected_.push_back(account);
    }
    corrections_ = rules.corrections.count;
    tells_corrected_until_ = now + positions_believed_for;
}

std::vector<OrderRequest> Router::take_for_retired(Instant now) {
    std::vector<OrderRequest> all;
    for (std::uint32_t left = retired_; left != 0; left &= left - 1) {
        Login& login = logins_.at(std::countr_zero(left));
        std::ranges::copy(login.requests.unconfirmed(), std::back_inserter(all));
        login.requests.confirm(now, login.requests.end());
    }
    return all;
}

void Router::flush(Instant now, bool may_gather) {
    batch_.login = incarnation_;
    for (std::uint32_t exchange = 0; exchange < logins_.size(); ++exchange) {
        Login& login = logins_[exchange];
        if ((retired_ >> exchange & 1) != 0) continue;
        withdraw_stale(now, login);
        for (PlacedMassCancel& each : login.mass_cancels) each.asked = std::min(each.asked, now);
        // A quiet login sends at once. A busy one gathers while its last batch is on the way.
        if (may_gather && login.requests.in_flight() && now - login.sent_at < gather_max_) continue;
        do {
            batch_.first = login.requests.take_batch(now, batch_.requests);
            const Duration silence_max = login.owes_confirmation ? confirm_within : heartbeat;
            if (batch_.requests.empty() && now - login.sent_at < silence_max) break;
            batch_.reports_wanted = login.reports_wanted;
            if (now < tells_edition_until_ && !batch_.requests.empty()) {
                host_.send({Role::exchange, exchange}, EditionInUse{edition_ + corrections_});
            }
            if (now < tells_corrected_until_ && !batch_.requests.empty()) {
                host_.send({Role::exchange, exchange},
                           CorrectionsInUse{edition_ + corrections_, corrected_});
            }
            send_batch(now, exchange);
            login.sent_at = now;
            login.owes_confirmation = false;
        } while (!batch_.requests.empty());
    }
}

}  // namespace headroom::gateway
