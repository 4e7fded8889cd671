// Games in which the drop copy has gaps too, trades are reported late, and the venue's list may
// fail. The ledger's position must be the venue's, or its account stopped with an alert and a
// listed cause. A gap that lost nothing, and is listed, must stop nothing.
#include "broker/model_game.h"
#include "fix_venue/gap_inquiry.h"

namespace headroom::broker {
namespace {

using fix_venue::GapInquiry;

class QuietOwner : public GapInquiry::Owner {
    void log(adapter::Level /*level*/, std::string_view /*text*/) override {}
};

class GameWithGaps : public Game, QuietOwner {
public:
    explicit GameWithGaps(std::uint64_t seed) : Game(seed, /*sends_ahead=*/false) {
        venue_.gives_times = true;
        // The firm's word is then false, and only the list shows that.
        if (draw(8) == 0) hours_.quiet = {fix_venue::Span::parse("00:00 to 24:00").value()};
        start_inquiry({});
    }

    void TestBody() override {
        for (int half_day = 0; half_day < 4 && !HasFailure(); ++half_day) {
            if (half_day == 2) close_the_day();
            venue_.time_s += lateness_s_max;
            complete_s_ = venue_.time_s;
            for (int turn = 0; turn < 50; ++turn) play_with_gaps();
            catch_up();
            if (is_stopped()) call_operator();
            EXPECT_EQ(booked(), venue_.position());
            if (!needs_operator) expect_true_reports();
        }
        if (HasFailure()) std::cerr << story_;
    }

private:
    static constexpr std::int64_t lateness_s_max = 30 * 3600;

    void start_inquiry(fix_venue::InquiryNotes notes) {
        inquiry_.emplace(static_cast<GapInquiry::Owner&>(*this), hours_, true, std::move(notes),
                         now_);
    }

    void play_with_gaps() {
        if (venue_.copy.empty()) complete_s_ = venue_.time_s;
        wall_s_ = venue_.time_s += static_cast<std::int64_t>(draw(20));
        const std::size_t choice = draw(100);
        if (choice < 3) {
            break_drop_copy();
        } else if (choice < 5) {
            venue_.time_s -= static_cast<std::int64_t>(draw(lateness_s_max));
            venue_.trade_outside(lots_up_to(5));
            venue_.time_s = wall_s_;
        } else if (choice < 7) {
            story_ += "the link restarts\n";
            start_inquiry(inquiry_->notes());
        } else {
            play();
        }
        poll();
    }

    void break_drop_copy() {
        // After three breaks in a row, the firm's word would be taken.
        if (!hours_.quiet.empty() && !inquiry_->notes().unsearched.empty()) return;
        for (const bool loses = has_losses_ && draw(2) == 0; !loses && !venue_.copy.empty();)
            deliver(true);
        story_ += "gap\n";
        for (const fix::Incoming& lost : std::exchange(venue_.copy, {})) {
            story_ += fmt::format("lost 35={}|17={}\n", lost.field(35), lost.field(17));
            may_stop_ = may_stop_ || (lost.field(150) != "0" && lost.field(150) != "4");
            if (lost.field(35) == "8") lost_.insert({lost.field(17), lost.field(19)});
            // No gap's time covers it, so a later list holds it though it was booked by hand.
            has_lost_old_trade_ = has_lost_old_trade_ || (lost.field(35) == "8" &&
                                                          seconds_of(lost.field(60)) < complete_s_);
        }
        inquiry_->poll(now_, /*is_in_step=*/false, venue_.time_s * 1000);
        inquiry_->on_gap(now_, {complete_s_ * 1000, venue_.time_s * 1000, 0, "a reset"});
        complete_s_ = venue_.time_s;
    }

    void poll() {
        inquiry_->search_since(cutoffs_.load.time_s);
        inquiry_->poll(now_, /*is_in_step=*/true, venue_.time_s * 1000);
        tell(self, StateChanged{inquiry_->is_waiting() ? State::cancels_only : State::up});
    }

    void catch_up() {
        const auto is_done = [&] {
            return inquiry_->notes().unsearched.empty() && venue_.copy.empty();
        };
        for (int round = 0; round == 0 || !is_done(); ++round) {
            ASSERT_LT(round, 20);
            poll(), settle(), poll();
        }
        pass(5ms);
    }

    VenueAnswer command(VenueAction action, const std::string& target = {}) {
        tell({Role::tool, 1}, VenueCommand{++last_serial_, action, target});
        return wire::decode<VenueAnswer>(tool_got_).value();
    }

    void call_operator() {
        needs_operator = true;
        const VenueAnswer first = command(VenueAction::list);
        story_ += fmt::format("operator: {} {}\n", fmt::join(first.held, "\n"),
                              fmt::join(first.orders, "\n"));
        EXPECT_GT(std::exchange(alerts_, 0), 0);
        EXPECT_GT(first.held.size() + first.orders.size(), 0);
        const auto undoes_lost = [&](const fix::Incoming& each) {
            return !each.field(19).empty() && lost_.contains(each.field(19));
        };
        // Each may be held once more, if it says so.
        const auto is_booked_by_hand = [&](const std::string& line) {
            return line.find("`correct` may have booked it already") != std::string::npos &&
                   std::ranges::any_of(lost_,
                                       [&](const std::string& id) {
                                           return line.find("/" + id + "\"") != std::string::npos;
                                       }) &&
                   held_again_.insert(line.substr(line.find(": trade "))).second;
        };
        EXPECT_TRUE(std::exchange(may_stop_, false) ||
                    (first.orders.empty() && std::ranges::all_of(first.held, is_booked_by_hand)) ||
                    std::ranges::any_of(venue_.tape, undoes_lost) || has_lost_old_trade_ ||
                    std::ranges::any_of(venue_.orders, &ModelVenue::Order::has_lost_reports));
        for (int round = 0; round < 5 && is_stopped(); ++round) {
            for (const char* account : {"A", ""}) command(VenueAction::dismiss_account, account);
            settle();
            for (const std::string& line : command(VenueAction::list).orders)
                command(VenueAction::end_order, line.substr(0, line.find(' ')));
            settle();
        }
        EXPECT_FALSE(is_stopped());
        by_hand_ += venue_.position() - booked();
        if (!std::exchange(has_held_gap_, false)) return;
        for (const fix::Incoming& each : venue_.tape) lost_.insert(each.field(17));
    }

    void close_the_day() {
        pass_the_night();
        has_lost_old_trade_ = false;
        lost_.clear();
    }

    static std::int64_t seconds_of(const std::string& time) {
        return fix::parse_timestamp(time).value() / 1'000'000;
    }

    void ask(const fix::Outgoing& question) override {
        std::vector<fix::Incoming> lines;
        std::ranges::copy_if(venue_.tape, std::back_inserter(lines), [&](const auto& each) {
            return each.field(60) >= question.group.at(2).value &&
                   each.field(60) <= question.group.at(4).value;
        });
        const fix::Field id = question.fields.at(0);
        // A list of earlier days, or of quiet hours, is a favour, and its failure holds nothing.
        const bool is_owed =
            hours_.quiet.empty() && seconds_of(question.group.at(4).value) >= venue_.time_s;
        const std::size_t mishap = is_owed && has_losses_ ? draw(20) : 3;
        may_stop_ = may_stop_ || mishap < 3;
        if (mishap == 0) return;
        if (mishap == 1) return venue_.copy.push_back({{{35, "AQ"}, id, {749, "99"}, {750, "2"}}});
        venue_.copy.push_back(
            {{{35, "AQ"}, id, {748, std::to_string(lines.size())}, {749, "0"}, {750, "0"}}});
        if (mishap == 2 && !lines.empty()) lines.pop_back();
        for (fix::Incoming& line : lines) {
            const char* change = line.field(150) == "F" ? "0" : line.field(150) == "H" ? "1" : "2";
            line.fields.insert(line.fields.begin(),
                               {{35, "AE"}, id, {487, change}, {14, ""}, {151, ""}});
            venue_.copy.push_back(std::move(line));
        }
    }

    void hear(const fix::Incoming& message, bool is_copy) override {
        Game::hear(message, is_copy);
        if (is_copy && inquiry_->on_message(message)) poll();
    }
    void pass_on(Event event) override {
        if (event.is_listed) inquiry_->annotate(event);
        Game::pass_on(std::move(event));
    }
    void report(const Event& event) override {
        has_held_gap_ = true;
        Game::pass_on(event);
    }

    bool has_losses_ = draw(4) != 0;
    fix_venue::Hours hours_;
    std::optional<GapInquiry> inquiry_;
    std::int64_t complete_s_ = 0;
    std::set<std::string> lost_;  // The ExecIDs of the trades that may have lost a report.
    std::set<std::string> held_again_;
    bool has_held_gap_ = false;
    bool may_stop_ = false;
    bool has_lost_old_trade_ = false;
};

bool gaps_need_an_operator(std::uint64_t seed) {
    GameWithGaps game(seed);
    game.TestBody();
    return game.needs_operator;
}

TEST(ModelVenue, ThroughGapsTheLedgerHasTheVenuesPositionOrStopsTheAccountAndSaysWhy) {
    EXPECT_EQ(play_games(gaps_need_an_operator).value_or(303), 303);
}

// The drop copy lost the correction that a held one waited for, and then brought the bust.
TEST(ModelVenue, AHeldCorrectionIsNotBookedAfterItsTradesBust) { gaps_need_an_operator(438'216); }

// The count at its order's end was taken for that of busted lots, and its OrderID was dropped.
TEST(ModelVenue, ANamelessFillAsLargeAsABustReachesItsClient) { gaps_need_an_operator(470'709); }

// A listed trade got a key that another order's short ExecID shared.
TEST(ModelVenue, AListedTradeIsNotTakenForAnotherOrders) { gaps_need_an_operator(219'926); }

}  // namespace
}  // namespace headroom::broker
