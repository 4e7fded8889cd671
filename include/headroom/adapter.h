// The durable part of an adapter to a real venue. It is one of the cluster's exchange nodes, and
// does all that they must. What is left for a protocol is a Link: Requests out, Events in.
//
// One thread makes all calls, other than stop(). See docs/venues.md.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "headroom/labels.h"
#include "headroom/types.h"

namespace headroom::adapter {

enum class SecurityKind : std::uint8_t { stock, future, call, put };

struct Security {
    std::string symbol;  // As in the instruments file.
    SecurityKind kind = SecurityKind::stock;
    std::string underlying;  // An option's. For a future with an expiry, its root.
    Price strike;
    // An option's is like 2027-03-19, once the cluster has a business date. A future's is like
    // 2027-03, if its symbol is like ESH27. An event may name a future by its day, or add the day
    // on which its month matures, as in "2027-04 2027-03-22".
    std::string expiry;
    std::string month;             // The one that an option is named for, like 2027-05.
    bool is_stated_stock = false;  // Otherwise a `stock` in an event is whatever has its symbol.
};

enum class Ask : std::uint8_t {
    order,
    amend,
    cancel,
    // Answer with `accepted` or `ended`, or with `rejected` if the venue has never had `id`.
    status,
};

struct Leg {
    Security security;
    Side side = Side::buy;
    ShortSale short_sale = ShortSale::none;
    Quantity ratio = 1;
    std::uint64_t venue_data = 0;
    bool closes = false;
    std::string position_effect;  // As its client gave it.
};

struct Request {
    Ask ask = Ask::order;
    std::string id;        // Capitals, digits and dashes. Only a status repeats one.
    std::string replaces;  // For an amend or a cancel, the id in force.
    std::string venue_id;  // The venue's own name for the order, once an event has given it.
    std::string account;
    Security security;
    Side side = Side::buy;
    ShortSale short_sale = ShortSale::none;
    Quantity quantity = 0;   // The total, including what has filled.
    Price price;             // It must never trade beyond this.
    bool is_market = false;  // The price is then its collar, which may lie between two ticks.
    Handling handling;
    std::uint64_t venue_data = 0;
    bool closes = false;  // It is reduce-only.
    Labels labels;        // Its own, and its order's for any that it leaves out.
    // Only with Options::takes_spreads. The request then buys `quantity` spreads of these at the
    // net `price`, and its `security` is the last leg's. Events count spreads too, but for each
    // leg's own trades, which are Part::leg and name its security.
    std::vector<Leg> legs;
    Price tick;  // If its contract states one. A market order's `price` is then on that grid.
};

enum class News : std::uint8_t {
    accepted,   // The order or amend is in force, perhaps on terms that the venue has changed.
    rejected,   // The order or amend is not, and never will be.
    ended,      // No more of the order can trade.
    day_ended,  // The same, unless it outlives the day.
    fill,
    bust,        // Undoes the trade `undoes`.
    correction,  // Undoes it, and puts this one in its place.
    unreadable,  // It may be a trade. It is held, and its account stopped.
    unknown,     // A cancel found no such open order. The second of these ends it.
    rumour,      // The order may have changed, and is to be asked about.
    // Trades of any account may be lost for good. It is held, and all accounts are stopped.
    missed,
    // As `accepted`, from a report that may only echo `id`, such as a status. It is taken for no
    // amend's acceptance while it has the former quantity, limit and stop price.
    described,
    // The venue has it pending, or parked for the night. It counts only if the books lack the
    // order, or with `is_latest` if they have ended it.
    listed,
    kept,  // A cancel was refused, and the order may still trade.
    // Goes ahead of a fill that completes the order, or of any other end, with its total and limit.
    // It accepts an amend that has those, whatever `id` is.
    completed,
    // Every trade that the `missed` with this `trade` stood for has been reported since.
    found,
};

constexpr bool is_open(News news) { return news == News::accepted || news == News::described; }
constexpr bool is_trade(News news) { return news >= News::fill && news <= News::unreadable; }

// A spread is booked by its legs. Its summary is held until they have all come.
enum class Part : std::uint8_t { whole, leg, summary };

// Any event may be reported more than once. Zero or empty means that the venue doesn't say.
struct Event {
    News news = News::fill;
    std::string id;  // Of any request about the order. For a trade of no such order, anything else.
    std::string venue_id;
    // For a trade. For `rejected`, the request's total. Otherwise all that has filled: an order
    // stays open until those fills are in.
    Quantity quantity = 0;
    Price price;         // For `accepted`, the order's limit.
    std::string trade;   // Tells this fill, bust or correction from every other, on any day.
    std::string undoes;  // The `trade` of an earlier event. Also for the state that follows.
    // These three count only if `id` and `undoes` name nothing that is remembered. A bust gives the
    // side of the trade that it undoes.
    std::string account;
    Security security;  // Its symbol, or else a derivative's terms.
    Side side = Side::buy;
    // For `accepted`, a bust or a correction: what is now left of the order. For an answer that it
    // has `ended`: what was left of it then. For `kept`, or a `rejected` that may be a repeat's:
    // above zero if the venue says that the order is open.
    Quantity open = 0;

    // The link passes on the venue's words unchecked, and always gives `side`. The order is then
    // also looked for by `replaces` and `venue_id`, `trade` need only be unique within its day, and
    // a trade that contradicts what is known is held. `trade` may begin with `venue_id` and "/".
    bool is_verbatim = false;
    Part part = Part::whole;
    std::string replaces;     // The id that was in force before `id`.
    Quantity filled = 0;      // For a trade: all that the order has filled with it.
    std::int32_t day = 0;     // Of a trade, such as 20270319.
    std::int64_t time_s = 0;  // Of a trade, since 1970.
    // Why it is unreadable, or what was missed. For a fill or correction whose `price` is rounded:
    // the venue's own digits. It is then held, if those change its value by half a cent.
    std::string cause;
    // The venue says so of this trade, and gives no time. For `rejected`: it answers no status
    // request, and so may be for a repeat of a request that the venue has taken.
    bool may_be_repeat = false;
    // For `accepted`: it answers an amend or a status request, or restates the order. Any other may
    // be older than a bust that has come by another way. For `rumour`: it has the new terms.
    // For a bust or correction: it has come the way that answers do, and not on a drop copy.
    bool is_latest = false;
    double multiplier = 0;  // Of a trade: the units in one of its `quantity`.
    ShortSale short_sale = ShortSale::none;
    std::uint16_t legs = 0;  // Of a summary: how many its spread has.
    // For `unreadable`: it is from a list of the venue's trades, most of which are booked.
    bool is_listed = false;
    // Of a trade: the most by which the clock of `time_s` may be ahead of this machine's.
    std::int32_t clock_lead_s = 0;
    bool is_lasting = false;  // For an end: its order may have filled on any earlier day.
    // For its client and the records, as "30=ARCX|851=1|12=0.35". A trade may have LastMkt(30),
    // LastLiquidityInd(851) and Commission(12, 13, 479), and a rejection its Text(58).
    std::string venue_fields;
};

enum class State : std::uint8_t {
    down,
    cancels_only,  // Cancels and status requests can be sent. Gateways refuse new orders.
    up,
};

enum class Level : std::uint8_t { info, warning, alert };

class Link {
public:
    virtual ~Link() = default;
    // The request is saved, with the bookmark as of the last poll(). Send it now or never, and
    // don't repeat it: the adapter asks about whatever goes unanswered. Requests must reach the
    // venue in order.
    virtual void send(const Request& request) = 0;
    // Called when a watched descriptor is readable, and at least every 10 ms. It must not block.
    virtual void poll() = 0;
};

class QuickLink;

// Whether it also has the trades in the instruments of the cluster's other adapters.
enum class DropCopy : std::uint8_t {
    unstated,  // Such a trade is held, unless it is of another adapter's order.
    shared,    // Their drop copies have them too, and each books those in its own instruments.
    own,       // No other drop copy has its trades.
};

struct Options {
    std::string cluster_file;
    std::uint32_t index = 0;  // Of its exchange node.
    // SIGTERM and SIGINT end run(). Make the adapter before any thread, as those inherit this.
    bool stops_on_signals = true;
    DropCopy drop_copy = DropCopy::unstated;
    // For a shadow cluster, and either kind refuses the other's. The link is then never given a
    // request. It reports the firm's drop copy, with the firm's own names of its orders as `id`.
    bool shadow = false;
    bool has_only_trades = false;  // That drop copy doesn't tell when an order is taken or ends.
    bool takes_spreads = false;    // The link reads Request::legs. Otherwise they are rejected.
    // The instructions among Labels::fields that the link honours. An order with another is
    // rejected.
    std::vector<int> passed_tags;
};

// Any call throws std::runtime_error, with the cause, if the books can't be read or kept, or if a
// standby has taken them. The first that needs them waits until no other process has them.
class Adapter {
public:
    explicit Adapter(const Options& options);
    ~Adapter();
    Adapter(const Adapter&) = delete;
    Adapter& operator=(const Adapter&) = delete;

    void run(Link& link);
    void run(QuickLink& link);  // For Headroom's own links.
    void stop();
    // Until the descriptor is closed.
    void watch(int descriptor);

    // It starts as `down`. Leave that state only once the venue has sent what it kept meanwhile.
    void set_state(State state);
    void report(const Event& event);
    // For `described`, with the stop price that the venue shows.
    void report(const Event& event, Price stop_price);
    // Events may have been lost for good, so every open order is to be asked about. If they may be
    // trades of no such order, report `missed` too.
    void suspect_loss();
    // The venue has sent all that it had, and ended its sessions. Its resting orders then don't
    // hold up the night's work. It lasts until the state is `up` again.
    void note_logout();

    // Such as 20270319, or zero if the cluster has none. At the first start it is the founding
    // files', whose positions have the trades of all earlier days. Don't report those again.
    [[nodiscard]] std::int32_t business_date() const;

    // The link's own few bytes, such as its place in the venue's stream. After a crash they are
    // never ahead of the events that were reported before them.
    [[nodiscard]] std::string bookmark() const;
    void set_bookmark(std::string bookmark);
    // Returns once all that has been reported or set would survive the loss of this machine.
    void save();
    // The same without waiting. Ask is_saved() with what it returns.
    [[nodiscard]] std::uint64_t begin_save();
    [[nodiscard]] bool is_saved(std::uint64_t begun) const;

    void log(Level level, std::string_view text);

private:
    class Parts;
    std::unique_ptr<Parts> parts_;
};

}  // namespace headroom::adapter
