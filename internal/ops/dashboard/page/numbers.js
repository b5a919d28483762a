// Numbers and times as the page writes them.

export const count = (n) => n.toLocaleString("en", { maximumFractionDigits: Math.abs(n) < 10 ? 1 : 0 });
export const short = (n) => (n < 1e7 ? count(n) : n.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 4 }));
// percent rounds no share up to the whole, since a single missing reading must show.
export const percent = (share, digits = 0) => (share < 1 ? Math.min(share, 1 - 0.01 / 10 ** digits) : share).toLocaleString("en", { style: "percent", maximumFractionDigits: digits });
export const plural = (n, one, many = one + "s") => `${count(n)} ${n === 1 ? one : many}`;
export const bytes = (n) => (n >= 1e9 ? `${count(n / 1e9)} GB` : `${count(n / 1e6)} MB`);

// when writes a time in UTC, as reports count their days, and in a form that the fields for times take.
export const when = (time, uncertain) => new Date(time).toISOString().slice(0, 19).replace("T", " ") + (uncertain ? " UTC (a guess)" : " UTC");
