// Plays an adapter's books against ModelVenue, whose two sessions lag behind each other, repeat
// themselves and are reset, through restarts and loads. Whenever all has arrived, each trade must
// be booked once or held, and the client's reports must add up to the venue's truth.
#pragma once

#include "base/parse.h"
#include "broker/kept_broker.h"
#include "broker/matrices_fixture.h"
#include "broker/model_venue.h"
#include "ledger/books/books.h"

namespace headroom::broker {

class Game : public BrokerTest {
public:
    Game(std::uint64_t seed, bool sends_ahead, ModelVenue::Wording wording = {})
        : dice_(seed), venue_(dice_) {
        venue_.wording = wording;
        ledger_.apply(records::AccountOpened{});
        step();
        if (!sends_ahead) return;
        auto made = std::make_unique<KeptBroker>(static_cast<Host&>(*this), settings_, reference_,
                                                 static_cast<Outlet&>(*this));
        kept_ = made.get();
        exchange_ = std::move(made);
        tell(self, StateChanged{State::up});
        pass(1ms);
    }

    void TestBody() override {
        for (int day = 0; day < 2 && !HasFailure(); ++day) {
            const Quantity uncounted = venue_.lots_traded - lots_counted();
            for (int turn = 0; turn < 80; ++turn) play();
            settle();
            if (is_stopped()) {
                EXPECT_TRUE(std::ranges::any_of(venue_.orders, &ModelVenue::Order::is_obscure));
                needs_operator = true;
                break;
            }
            expect_true_reports();
            EXPECT_THAT(dismiss_held(), testing::IsEmpty());
            EXPECT_EQ(booked(), venue_.position());
            EXPECT_EQ(lots_counted() + uncounted, venue_.lots_traded);
            if (!HasFailure()) pass_the_night();
        }
        if (HasFailure()) std::cerr << story_;
    }

    bool needs_operator = false;

protected:
    // What the client has been told of an order.
    struct Told {
        std::uint64_t serial = 0;  // In force.
        Quantity quantity = 0;
        Price price;
        Quantity used = 0;  // By fills, whether or not they stand.
        Quantity standing = 0;
        std::vector<std::uint64_t> amends;
        bool is_amending = false;
        bool has_ended = false;

        [[nodiscard]] bool is_open() const { return !has_ended && used < quantity; }
    };

    std::size_t draw(std::size_t count) { return dice_() % count; }
    Quantity lots_up_to(Quantity most) { return 1 + static_cast<Quantity>(draw(most)); }

    void play() {
        if (kept_ != nullptr) kept_->saves_at_once = draw(6) == 0;
        const std::size_t choice = draw(100);
        if (choice < 20) {
            trade_as_client();
        } else if (choice < 35) {
            pass_request();
        } else if (choice < 50) {
            trade_as_venue();
        } else if (choice < 92) {
            deliver(draw(2) == 0);
        } else if (choice < 95) {
            repeat_some();
        } else if (choice < 97) {
            reset_session();
        } else if (kept_ != nullptr) {
            lose_adapter();
        } else {
            story_ += "restart\n";
            step(0ms);
            tell(self, Restarted{});
        }
        pass(2ms);
    }

    // The venue resends what follows the saved bookmark, before or after the gateway repeats.
    void lose_adapter() {
        story_ += "takeover\n";
        for (std::size_t count = draw(on_their_way_.size() + 1); count > 0; --count) pass_request();
        on_their_way_.clear();
        kept_->take_over(now_, draw(kept_->unsaved() + 1));
        for (; heard_.size() > kept_->broker().bookmark().size(); heard_.pop_back()) {
            const auto& [message, is_copy] = heard_.back();
            (is_copy ? venue_.copy : venue_.session).push_front(message);
            if (is_copy) copied_.pop_back();
        }
        if (draw(4) != 0) kept_->let_gateway_repeat(now_);
        while (!venue_.session.empty() || !venue_.copy.empty()) deliver(draw(2) == 0);
        tell(self, StateChanged{State::up});
        pass(1ms);
        kept_->let_gateway_repeat(now_);
    }

    void trade_as_client() {
        std::vector<Told*> open;
        for (auto& [first, told] : told_) {
            if (told.is_open()) open.push_back(&told);
        }
        const std::uint64_t serial = ++last_serial_;
        OrderRequest next = order(serial, static_cast<std::int32_t>(lots_up_to(3) * 4));
        next.price = price_near(static_cast<double>(99 + draw(3)));
        next.venue_data = serial;
        if (open.empty() || (open.size() < 3 && draw(3) == 0)) {
            told_[first_of_[serial] = serial] = {serial, next.quantity, next.price};
        } else if (Told& told = *open[draw(open.size())];
                   told.is_amending || draw(4) == 0 ||
                   (told.quantity == next.quantity && told.price == next.price)) {
            next = cancel(told.serial);
        } else {
            next.kind = RequestKind::amend;
            next.replaces = told.serial;
            told.is_amending = true;
            first_of_[serial] = first_of_.at(told.serial);
        }
        request({next});
    }

    void trade_as_venue() {
        const std::size_t choice = draw(10);
        if (choice == 0) return venue_.trade_outside(lots_up_to(5));
        if (choice <= 2 && !venue_.trades.empty()) {
            ModelVenue::Trade& trade = venue_.trades[draw(venue_.trades.size())];
            if (trade.quantity > 0) venue_.correct(trade, lots_up_to(trade.quantity) - 1);
            return;
        }
        for (std::size_t index = 0; index < venue_.orders.size(); ++index) {
            const Quantity open = venue_.orders[index].open;
            if (open > 0 && draw(2) == 0)
                return venue_.fill(index, draw(3) == 0 ? open : lots_up_to(open));
        }
    }

    void pass_request() {
        if (on_their_way_.empty()) return;
        venue_.take(on_their_way_.front());
        on_their_way_.pop_front();
    }

    virtual void hear(const fix::Incoming& message, bool is_copy) {
        story_ += is_copy ? "copy    " : "session ";
        for (const int tag : {35, 11, 37, 17, 19, 150, 39, 32, 38, 14, 151, 44}) {
            if (!message.field(tag).empty())
                story_ += fmt::format("{}={}|", tag, message.field(tag));
        }
        story_ += "\n";
        for (Event event :
             is_copy ? fix_venue::events_in_copy(message) : fix_venue::events_in(message)) {
            fix_venue::read_units(message, "USD", event);
            pass_on(std::move(event));
        }
    }
    virtual void pass_on(Event event) { tell(self, Reported{std::move(event)}); }

    void deliver(bool is_copy) {
        std::deque<fix::Incoming>& queue = is_copy ? venue_.copy : venue_.session;
        if (queue.empty()) return;
        hear(queue.front(), is_copy);
        if (is_copy) copied_.push_back(queue.front());
        heard_.emplace_back(queue.front(), is_copy);
        tell(self, Bookmarked{std::string(heard_.size(), ' ')});
        queue.pop_front();
    }

    void repeat_some() {
        const std::size_t count = std::min(copied_.size(), draw(6));
        for (const fix::Incoming& message : std::span(copied_).last(count)) hear(message, true);
    }

    // All that was on its way is lost, in both directions.
    void reset_session() {
        // Nothing would ever tie an order to a first OrderID that an amend has replaced meanwhile.
        const auto is_first = [](const auto& each) { return each.field(150) == "0"; };
        if (venue_.copy_is_nameless && venue_.renames_on_amend &&
            std::ranges::any_of(venue_.session, is_first)) {
            return;
        }
        story_ += "reset\n";
        on_their_way_.clear();
        venue_.lose_session();
        tell(self, StateChanged{State::down});
        tell(self, LossSuspected{});
        if (kept_ != nullptr) kept_->on_tick(now_), kept_->save_all();  // As before any Logon.
        tell(self, StateChanged{State::up});
    }

    void pass(Duration time) {
        run_for(time);
        if (kept_ == nullptr) write_rows();
        tell(venue::ledger, DropConfirm{0, 1, drops_[0].size()});
        request({});
        for (const std::string& line : new_reports()) story_ += "    told " + line + "\n";
        for (; reports_read_ < reports_.size(); ++reports_read_) read(reports_[reports_read_]);
    }

    void read(const Report& report) {
        if (report.kind == Reminder::kind) return;
        Told& told = told_.at(first_of_.at(report.token.serial));
        const ReportKind kind = report.kind;
        if (kind == ReportKind::fill) told.used += report.quantity;
        if (report.is_trade())
            told.standing += kind == ReportKind::busted ? -report.quantity : report.quantity;
        if (kind == ReportKind::cancelled || kind == ReportKind::rejected) {
            told.has_ended = true;
            const std::uint64_t first = first_of_.at(report.token.serial);
            const auto truth =
                std::ranges::find(venue_.orders, first, &ModelVenue::Order::first_serial);
            EXPECT_TRUE(truth == venue_.orders.end() || truth->open == 0)
                << "the order with serial " << first << " is freed while it is open";
        }
        if (kind == ReportKind::amended || kind == ReportKind::amend_rejected)
            told.is_amending = false;
        if (kind != ReportKind::amended) return;
        told.amends.push_back(told.serial = report.token.serial);
        told.quantity = report.quantity;
        told.price = report.price;
    }

    // Long enough for each question to be asked four times.
    void settle() {
        story_ += "settle\n";
        if (kept_ != nullptr) kept_->saves_at_once = true;
        for (int round = 0; round < 20; ++round) {
            while (on_their_way_.size() + venue_.session.size() + venue_.copy.size() != 0) {
                pass_request();
                deliver(draw(2) == 0);
                pass(1ms);
            }
            now_ += 1s;
            pass(1ms);
        }
    }

    void expect_true_reports() {
        for (const auto& [first, told] : told_) {
            SCOPED_TRACE(fmt::format("the order with serial {}", first));
            const auto found =
                std::ranges::find(venue_.orders, first, &ModelVenue::Order::first_serial);
            const ModelVenue::Order truth =
                found != venue_.orders.end() ? *found : ModelVenue::Order{};
            EXPECT_LE(std::ranges::count(venue_.orders, first, &ModelVenue::Order::first_serial),
                      1);
            EXPECT_EQ(told.standing, truth.filled);
            EXPECT_FALSE(told.is_amending);
            EXPECT_EQ(told.is_open(), truth.open > 0);
            EXPECT_EQ(told.is_open() ? told.quantity - told.used : 0, truth.open);
            EXPECT_EQ(told.amends, truth.amends);
        }
    }

    // It has no gateway, and so no use for tokens.
    const ledger::Books& ledgers_books() {
        for (; drops_booked_ < drops_[0].size(); ++drops_booked_) {
            DropEvent event = drops_[0][drops_booked_];
            event.token = {};
            if (event.kind == DropKind::fill || is_doubt(event.kind))
                ledger_.apply(records::Dropped{0, {event}});
        }
        return ledger_;
    }
    bool is_stopped() { return !ledgers_books().held_fills().empty(); }

    // The statement has trades and busts that the drop copy sends only after the load.
    void pass_the_night() {
        control({.action = venue::ExchangeAction::cancel_all});
        settle();
        tell(self, ReferenceHeard{.day_closed = true});
        tell({Role::tool, 1}, RestQuery{1});
        pass(0ms);
        ASSERT_EQ(wire::decode<RestAnswer>(tool_got_).value().cause, "");
        for (int count = 0; count < 4; ++count) trade_as_venue();
        venue_.trade_outside(1);
        by_hand_ += venue_.position() - booked();
        venue_.time_s += 60;
        listed_.take(
            Edition{listed_.edition() + 1, Date{} + 20'000 + static_cast<int>(listed_.edition())});
        cutoffs_.on_revision({}, listed_, true, true, venue_.time_s * 1'000'000'000);
        tell(self, CutoffsStated{cutoffs_});
        ++venue_.time_s;
        tell(self, Learned{listed_.since(listed_.extent()), listed_.revised_since(0)});
        tell(self, ReferenceHeard{});
        settle();
        EXPECT_EQ(booked(), venue_.position());
        EXPECT_THAT(dismiss_held(), testing::Not(testing::IsEmpty()));
        EXPECT_EQ(booked(), venue_.position());
        venue_.trades.clear();
        told_.clear();
        copied_.clear();
        venue_.gives_times = true;  // Or each outside trade would now be held.
    }

    Lines dismiss_held() {
        tell({Role::tool, 1}, VenueCommand{++last_serial_, VenueAction::list});
        pass(0ms);
        Lines held = wire::decode<VenueAnswer>(tool_got_).value().held;
        tell({Role::tool, 1}, VenueCommand{++last_serial_, VenueAction::dismiss_account, "A"});
        pass(5ms);
        return held;
    }

    Quantity booked() { return by_hand_ + ledgers_books().account({}).position_in({}); }

    // Towards the value of the day.
    Quantity lots_counted() {
        Quantity sum = 0;
        for (const DropEvent& each : drops_[0]) {
            if (each.kind == DropKind::fill && each.new_parts() != 0) sum += each.quantity;
        }
        return sum;
    }

    void send(adapter::Request request, std::uint32_t /*expires*/) override {
        constexpr std::array asks{"order", "amend", "cancel", "status"};
        story_ +=
            fmt::format("    {} {} x{} at {}, serial {}\n", asks.at(raw(request.ask)), request.id,
                        request.quantity, to_double(request.price), request.venue_data);
        on_their_way_.push_back(std::move(request));
    }

    std::mt19937_64 dice_;
    ModelVenue venue_;
    ledger::Books ledger_{settings_, 0, reference_};
    std::size_t drops_booked_ = 0;
    KeptBroker* kept_ = nullptr;
    std::vector<std::pair<fix::Incoming, bool>> heard_;
    std::deque<adapter::Request> on_their_way_;
    std::vector<fix::Incoming> copied_;
    std::map<std::uint64_t, Told> told_;               // By the first serial,
    std::map<std::uint64_t, std::uint64_t> first_of_;  // which this has for each.
    std::uint64_t last_serial_ = 0;
    std::size_t reports_read_ = 0;
    Quantity by_hand_ = 0;  // What statements have added.
    Cutoffs cutoffs_;
    std::string story_;
};

// Plays the first 500, or from HEADROOM_FIRST_GAME as many as HEADROOM_GAMES says. Gives how many
// needed an operator, if they were the first 500.
inline std::optional<int> play_games(const std::function<bool(std::uint64_t)>& needs_an_operator) {
    const auto stated = [](const char* name) {
        const char* text = std::getenv(name);
        return parse_number<std::uint64_t>(text != nullptr ? text : "");
    };
    const std::uint64_t first = stated("HEADROOM_FIRST_GAME").value_or(0);
    const std::uint64_t end = first + stated("HEADROOM_GAMES").value_or(500);
    int stopped = 0;
    for (std::uint64_t seed = first; seed < end && !testing::Test::HasFailure(); ++seed) {
        SCOPED_TRACE(fmt::format("seed {}", seed));
        stopped += needs_an_operator(seed) ? 1 : 0;
    }
    if (first == 0 && end == 500) return stopped;
    fmt::print("{} of {} games needed an operator\n", stopped, end - first);
    return std::nullopt;
}

}  // namespace headroom::broker
