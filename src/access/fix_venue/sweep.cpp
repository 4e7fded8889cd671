#include "fix_venue/sweep.h"

#include <thread>

#include "broker/orphans.h"
#include "broker/tickets.h"
#include "fix_codec/tags.h"
#include "fix_venue/order_list.h"
#include "fix_venue/requests.h"
#include "fix_venue/session.h"
#include "runtime/clock.h"

namespace headroom::fix_venue {
namespace {

using adapter::Ask;
using adapter::Event;
using adapter::News;
using broker::RequestName;
namespace tag = fix::tag;

// Not every venue marks the end of its list.
constexpr Duration list_patience = 2s;
constexpr Duration cancel_interval = 2s;

std::string line_of(const Event& order) {
    return fmt::format("{} of {:?}", order.id, order.account);
}

class Sweeper final : private Session::Listener {
public:
    Sweeper(const VenueFile& file, std::string letters)
        : session_(file.orders, {}, *this), letters_(std::move(letters)) {}

    Result<Sweep> run(Instant deadline) {
        while (refusal_.empty() && !is_done() && runtime::now() < deadline) {
            std::this_thread::sleep_for(1ms);
            session_.poll();
            if (!session_.is_in_step()) {
                has_asked_ = false;
            } else if (!std::exchange(has_asked_, true)) {
                session_.send(mass_status_request(runtime::wall_ns()), false);
                listed_at_ = runtime::now();
                list_ = {};
            } else {
                cancel_those_due();
            }
        }
        const bool is_whole = is_done();
        leave();
        if (!refusal_.empty()) return failure("the venue won't list its orders: {:?}", refusal_);
        if (!is_whole && open_.empty()) return failure("{}", complaint_);
        for (const auto& [first_id, order] : open_) sweep_.open.push_back(line_of(order.latest));
        sweep_.foreign = {foreign_.begin(), foreign_.end()};
        sweep_.unclear = {unclear_.begin(), unclear_.end()};
        return sweep_;
    }

private:
    struct Open {
        Event latest;
        Instant due;
    };

    [[nodiscard]] bool is_done() const {
        return has_asked_ && session_.is_prompt() && open_.empty() && !list_.is_partial() &&
               runtime::now() - listed_at_ > list_patience;
    }

    // The versions that the books gave are lost with them, so these are far above any.
    void cancel_those_due() {
        const Instant now = runtime::now();
        const std::int64_t version = 1'000'000 + wall_us() / 1'000'000 % 1'000'000;
        for (auto& [first_id, open] : open_) {
            if (now < open.due) continue;
            const bool is_repeat = std::exchange(open.due, now + cancel_interval) != Instant{};
            adapter::Request request =
                broker::cancel_of(open.latest, fmt::format("{}-{}", first_id, version));
            session_.send(message_for(request, {}, wall_us()), false);
            if (!is_repeat) continue;
            request.ask = Ask::status;
            request.id = open.latest.id;
            session_.send(message_for(request, {}, wall_us()), false);
        }
    }

    void leave() {
        session_.log_out();
        for (const Instant until = runtime::now() + 1s;
             session_.is_leaving() && runtime::now() < until;) {
            std::this_thread::sleep_for(1ms);
            session_.poll();
        }
    }

    void on_message(const Session& /*from*/, const fix::Incoming& message) override {
        if (message.field(tag::ref_msg_type) == "AF") {
            refusal_ = message.field(tag::text).empty() ? "rejected" : message.field(tag::text);
        }
        if (message.field(tag::exec_type) == "I") sweep_.was_answered = true;
        list_.on_message(message);
        for (const Event& event : events_in(message)) on_event(event);
    }

    void on_event(const Event& event) {
        const bool is_open = adapter::is_open(event.news) || event.news == News::listed;
        const auto name = RequestName::parse(event.id);
        if (!name || !(RequestName::is_signed(event.id) || name->books == letters_)) {
            std::set<std::string>& left = name ? unclear_ : foreign_;
            if (is_open && left.insert(line_of(event)).second) listed_at_ = runtime::now();
            return;
        }
        const std::string first_id = RequestName{name->books, name->number}.text();
        if (is_open) {
            if (!open_.contains(first_id)) listed_at_ = runtime::now();
            open_[first_id].latest = event;
            return;
        }
        const auto found = open_.find(first_id);
        if (found == open_.end()) return;
        const Event& order = found->second.latest;
        if (event.news != News::ended && (event.news != News::rejected || event.id != order.id))
            return;
        sweep_.ended.push_back(line_of(order));
        open_.erase(found);
    }

    std::uint64_t begin_saving() override { return 0; }
    void on_gap(Gap /*gap*/) override {}
    void watch(int /*descriptor*/) override {}
    void log(adapter::Level level, std::string_view text) override {
        if (level == adapter::Level::alert) complaint_ = text;
    }
    std::int64_t wall_us() override { return runtime::wall_ns() / 1000; }

    Session session_;
    std::string letters_;
    OrderList list_;
    Sweep sweep_;
    std::map<std::string, Open> open_;
    std::set<std::string> foreign_;
    std::set<std::string> unclear_;
    std::string refusal_;
    std::string complaint_ = "the venue has not finished its list in time";
    bool has_asked_ = false;
    Instant listed_at_;
};

}  // namespace

Result<Sweep> cancel_open_orders(VenueFile file, Duration timeout, std::string letters) {
    if (!file.asks_for_open_orders) return failure("ask_for_open_orders is false for this venue");
    file.orders.reset_on_logon = true;
    file.orders.hours = {};
    return Sweeper(file, std::move(letters)).run(runtime::now() + timeout);
}

}  // namespace headroom::fix_venue
