// What a leader learns of an account's orders from the gateways' reports. Sizes are charges.
#pragma once

namespace headroom::ledger {

// Sums over some orders. Those that one turn of a gateway's agent reads are a visit.
struct Sample {
    double orders = 0;
    double sizes = 0;
    double squares = 0;
    double largest = 0;
    double visits = 0;
};

// Sizes are taken to be log-normal, and are zero until an order is seen.
struct Flow {
    double orders_per_s = 0;
    double visits_seen = 0;  // The sum of the shares' weights.
    double mean = 0;
    double sigma = 1;
    double run = 1;       // The orders in a mean visit.
    double large = 0;     // About the largest of a few thousand.
    double surge = 0;     // The most that one gateway's use has lately risen between two reports.
    double used_max = 0;  // The most that all its open orders have lately used.
    Sample remembered;

    // Adds a report's orders to `sample`. A freak order is cut down, or it would set the scale.
    void gather(Sample& sample, const Sample& report) const;
    // Takes in the orders of the last `elapsed_s`, and returns the factor by which the weight of
    // all visits so far, these too, has faded.
    double learn(const Sample& sample, double elapsed_s);
    // The size that is so many standard deviations above the median.
    [[nodiscard]] double size_at(double deviations) const;
    // How much of its `spare` the account may want at once.
    [[nodiscard]] double burst(double used, double spare) const;
};

}  // namespace headroom::ledger
