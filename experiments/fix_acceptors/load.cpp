// One FIX session that sends orders open loop, goes on to the next port when its connection breaks,
// and checks what it is told. Each order buys one lot, and every 20th fills. A rate of 0 floods.
//
//     HEADROOM_SECRET=... experiment_fix_load SECONDS RATE PORT...
#include <poll.h>

#include <random>
#include <set>

#include "base/or_throw.h"
#include "base/parse.h"
#include "client/socket.h"
#include "fix/engine.h"
#include "fix/entries.h"
#include "fix_codec/framing.h"
#include "fix_codec/tags.h"
#include "runtime/clock.h"
#include "runtime/socket.h"

namespace headroom::fix {
namespace {

class Load final : Engine::Owner {
public:
    explicit Load(std::vector<std::uint16_t> ports) : ports_(std::move(ports)) {}

    void play(double seconds, double rate) {
        while (!engine_.is_logged_on()) poll();
        std::exponential_distribution<double> gap(std::max(rate, 1.0) / 1e9);
        answer_us_.assign(std::size_t(seconds * (rate > 0 ? 1.1 * rate : 1e6)), 0);
        answer_us_.clear();
        approved_ = 0;
        const Instant start = approved_at_ = runtime::now();
        const Instant end = start + Duration(std::int64_t(seconds * 1e9));
        for (Instant due = start; poll(), now_ < end;) {
            if (!engine_.is_logged_on() || rate == 0) due = now_;
            for (int count = 0; count < 64 && engine_.is_logged_on() &&
                                (rate > 0 ? due <= now_ : unanswered_ < 4000);
                 ++count) {
                submit(due);
                if (rate > 0) due += Duration(std::int64_t(gap(random_)));
            }
        }
        per_second_ = double(approved_) / seconds;
        while (open_ != 0 && now_ < end + 15s) poll();
    }

    void report() {
        std::ranges::sort(answer_us_);
        const auto at = [&](double share) {
            return answer_us_.at(std::size_t(share * double(answer_us_.size() - 1)));
        };
        fmt::print(
            "approved/s {:.0f}, p50 {:.1f} p99 {:.0f} p99.9 {:.0f} us, longest pause {} ms; "
            "{} orders: {} denied, {} void, {} unended, {} told wrongly, {} filled\n",
            per_second_, at(0.5), at(0.99), at(0.999), pause_ / 1ms, states_.size(), denied_, void_,
            open_, wrong_, trades_.size());
    }

private:
    enum class State : std::uint8_t { sent, pending, open, ended };
    static constexpr std::size_t recent = 1 << 21;

    void submit(Instant due) {
        const std::uint64_t number = states_.size();
        states_.push_back(State::sent);
        sent_[number % recent] = {due, numbers_.next_outgoing};
        ++unanswered_, ++open_;
        body_.clear().add(tag::account, fmt::format("A{}", number / 20 % 200));
        body_.add(tag::cl_ord_id, first_id_ + number)
            .add(tag::order_qty, 1)
            .add(tag::ord_type, '2');
        body_.add(tag::price, 100)
            .add(tag::side, '1')
            .add(tag::symbol, fmt::format("S{}", number % 199));
        body_.add(60, stamp_.of(wall_us()))
            .add(tag::venue_data, 1ULL << 62 | std::uint64_t{number % 20 == 0} << 32 | 5000);
        engine_.send("D", body_.text());
    }

    void dial() {
        socket_.emplace(runtime::begin_dial(
            or_throw(runtime::resolve({.port = ports_[calls_ % ports_.size()]}))));
        pollfd ready{socket_->descriptor(), POLLOUT, 0};
        ::poll(&ready, 1, 1000);
        output_.clear();
        framer_ = {};
        is_broken_ = false;
        sent_before_call_ = states_.size();
        const char* secret = std::getenv("HEADROOM_SECRET");
        engine_.call(now_, 30s, calls_++ == 0, {{tag::password, secret != nullptr ? secret : ""}});
        if (calls_ > 100) throw std::runtime_error("no gateway takes the session");
    }

    void poll() {
        if (is_broken_) dial();
        const bool is_open = socket_->send(output_) && socket_->receive();
        now_ = runtime::now();
        std::string_view in = text_in(socket_->input());
        while (!is_broken_) {
            if (engine_.catch_up()) continue;
            const Framer::Cut cut = framer_.take(in);
            if (!cut.complete) break;
            cut.message != nullptr ? engine_.receive(now_, *cut.message) : void(++wrong_);
        }
        socket_->input() = socket_->input().last(in.size());
        if (!is_open) engine_.disconnect({});
    }

    bool on_application(const Incoming& message) override {
        if (message.field(tag::msg_type)[0] == 'B') return on_void(message), true;
        const std::uint64_t number =
            parse_number<std::uint64_t>(message.field(tag::cl_ord_id)).value_or(0) - first_id_;
        if (number >= states_.size()) return true;
        const char type = message.field(tag::exec_type)[0];
        const State next = type == 'A' ? State::pending : type == '0' ? State::open : State::ended;
        const bool is_new_trade =
            type == 'F' && trades_.insert(std::stoull(message.field(tag::exec_id))).second;
        if (next <= states_[number]) {
            wrong_ += is_new_trade || message.field(tag::poss_resend).empty() ? 1 : 0;
            return true;
        }
        if (states_[number] == State::sent)
            answer_us_.push_back(float((now_ - sent_[number % recent].first).count()) / 1000);
        if (type == 'A')
            ++approved_, pause_ = std::max(pause_, now_ - std::exchange(approved_at_, now_));
        if (type == '8') ++denied_;
        advance(number, next);
        return true;
    }

    void on_void(const Incoming& news) {
        const Sequence first = std::stoll(news.field(tag::headline).substr(std::size("void from")));
        for (std::size_t number = sent_before_call_;
             number-- > 0 && sent_[number % recent].second >= first; ++void_) {
            wrong_ += states_[number] == State::open ? 1 : 0;
            if (states_[number] != State::ended) advance(number, State::ended);
        }
    }

    void advance(std::size_t number, State next) {
        if (std::exchange(states_[number], next) == State::sent) --unanswered_;
        if (next == State::ended) --open_;
    }

    static std::int64_t wall_us() {
        return std::chrono::system_clock::now().time_since_epoch() / 1us;
    }
    void write(const std::string& text) override {
        wire::put_bytes(output_, text.data(), text.size());
    }
    void on_disconnect(std::string /*cause*/) override { is_broken_ = true; }

    std::vector<std::uint16_t> ports_;
    std::size_t calls_ = 0;
    bool is_broken_ = true;
    std::optional<client::Socket> socket_;
    Buffer output_;
    Framer framer_;
    Numbering numbers_;
    Engine engine_{"default", "HEADROOM0", numbers_, *this, wall_us};
    Body body_;
    Stamp stamp_;
    std::mt19937_64 random_;
    const std::uint64_t first_id_ = wall_us() * 10;
    std::deque<State> states_;
    std::vector<std::pair<Instant, Sequence>> sent_{recent};
    std::size_t sent_before_call_ = 0;
    std::set<std::uint64_t> trades_;
    std::vector<float> answer_us_;
    Instant now_ = runtime::now();
    Instant approved_at_;
    Duration pause_{};
    double per_second_ = 0;
    std::size_t unanswered_ = 0, open_ = 0, approved_ = 0, denied_ = 0, void_ = 0, wrong_ = 0;
};

}  // namespace
}  // namespace headroom::fix

int main(int count, char** words) try {
    if (count < 4) throw std::runtime_error("usage: experiment_fix_load SECONDS RATE PORT...");
    std::vector<std::uint16_t> ports;
    for (int next = 3; next < count; ++next) ports.push_back(std::stoi(words[next]));
    headroom::fix::Load load(ports);
    load.play(0.5, 5000);  // Draws budget to the gateway.
    load.play(std::stod(words[1]), std::stod(words[2]));
    load.report();
} catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
}
